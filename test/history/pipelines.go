package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/imagefile/imagetest"
)

const (
	// filesCommand prints what mapCommand prints, and leaves the same in two files.
	filesCommand = `name=$MOBULA_OUTPUT_DIR/${MOBULA_INPUT#s3://}; mkdir -p "${name%/*}"; { ` + mapCommand + `; } | tee "$name.a" "$name.b"`
	// splitCommand prints its piece, and a complaint if that ends inside a record.
	splitCommand    = `sleep 0.0$((RANDOM % 10)); awk '{ print } END { if (NR % 4) print "partial record" }'`
	recordLineCount = 4
)

var (
	filesShape = []api.Phase{{Type: api.Map, Command: filesCommand}}
	splitShape = []api.Phase{{Type: api.Map, Command: splitCommand}}
)

// startReusingClient starts a client whose jobs publish files, and each reuse the previous one.
func (w *Workload) startReusingClient(g *group, usesImage bool) {
	bucket, previousID := w.recorder.history.Bucket, ""
	directory, image, hasReused := "", "", false
	w.startClient(jobInterval, func(random *rand.Rand) bool {
		if usesImage && image == "" {
			name := w.newUniqueKey("", "programs")
			if w.addProgramImage(name, "bash", "md5sum", "mkdir", "sleep", "tee") != nil {
				return false
			}
			image = name
		}
		job := w.newJob(filesShape)
		// Jobs keep their directory until one has reused a result. The writers leave it, so that does not depend on their speed.
		if hasReused || previousID == "" {
			directory = g.getDirectory()
		}
		job.Spec.Image, job.Spec.Inputs = image, []string{client.FormatURL(bucket, directory)}
		job.Spec.Publish, job.Spec.Reuse = client.FormatURL(bucket, w.newUniqueKey(OutputPrefix, "published")+"/"), previousID
		isAccepted := w.completeJob(job, random)
		if previousID = ""; isAccepted && job.Error == "" {
			previousID, hasReused = job.ID, hasReused || job.hasReusedResult()
		}
		return isAccepted
	})
}

// startSplitClient starts a client whose jobs split a text.
func (w *Workload) startSplitClient() {
	bucket := w.recorder.history.Bucket
	w.startClient(jobInterval, func(random *rand.Rand) bool {
		var text strings.Builder
		for index := range 500 + random.IntN(500) {
			fmt.Fprintf(&text, "@%d\n%x\n+\n@\n", index, random.Uint64()>>random.IntN(64))
		}
		key, job := w.newUniqueKey(OutputPrefix, "text"), w.newJob(splitShape)
		if _, err := w.recorder.Failover.PutObject(w.stopping, bucket, key, []byte(text.String()), client.PutOptions{}); err != nil {
			return false
		}
		job.Text, job.Spec.LiteralInputs = text.String(), []string{client.FormatURL(bucket, key)}
		job.Spec.SplitBytes, job.Spec.RecordLines = 1024+random.Int64N(2048), recordLineCount
		return w.completeJob(job, random)
	})
}

func (w *Workload) addProgramImage(name string, programs ...string) error {
	root, err := os.MkdirTemp("", "history-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	if err = imagetest.CopyPrograms(root, programs...); err == nil {
		_, err = w.recorder.Failover.AddImage(w.stopping, name, client.ImageSource{Location: root})
	}
	return err
}

func (job *Job) hasReusedResult() bool { return job.Error == "" && job.Status.ReusedCount > 0 }

// readFiles reads the files that the job's results name, and lists those that it has published.
func (r *Recorder) readFiles(ctx context.Context, job *Job) (err error) {
	for _, result := range job.Results {
		for _, url := range result.Files {
			if job.Outputs[url], err = readOutput(ctx, r.Failover, job, url); err != nil {
				return err
			}
		}
	}
	job.Published, err = r.listPublished(ctx, r.Failover, job)
	return err
}

func (r *Recorder) listPublished(ctx context.Context, c *client.Client, job *Job) ([]string, error) {
	if job.Spec.Publish == "" {
		return nil, nil
	}
	return r.listPrefix(ctx, c, job, strings.TrimPrefix(job.Spec.Publish, client.FormatURL(r.history.Bucket, "")))
}

// checkFiles requires that each task's files are those of the attempt that printed its output, and that nothing else was published.
func checkFiles(job *Job) error {
	var urls []string
	for _, result := range job.Results {
		if job.Spec.Publish != "" && result.Status == succeeded && len(result.Files) != 2 {
			return fmt.Errorf("%s has the files %q, expected two", result.Input, result.Files)
		}
		for _, url := range result.Files {
			if urls = append(urls, url); job.Outputs[url] != job.Outputs[result.Output] {
				return fmt.Errorf("file %s holds %q, but its task printed %q", url, job.Outputs[url], job.Outputs[result.Output])
			}
		}
	}
	if slices.Sort(urls); !slices.Equal(urls, job.Published) {
		return fmt.Errorf("the publish prefix holds %q, expected %q", job.Published, urls)
	}
	return nil
}

// checkReuse requires that a reused result is the earlier job's. checkOutputs requires that it was made from the same bytes.
func (c *checker) checkReuse(job *Job) error {
	earlierOutputs := map[string]string{}
	if index := slices.IndexFunc(c.Jobs, func(other *Job) bool { return other.ID == job.Spec.Reuse }); index >= 0 {
		for _, result := range c.Jobs[index].Results {
			earlierOutputs[result.Input] = c.Jobs[index].Outputs[result.Output]
		}
	}
	var reusedCount int64
	for _, result := range job.Results {
		if !result.Reused {
			continue
		}
		if reusedCount++; job.Outputs[result.Output] != earlierOutputs[result.Input] {
			return fmt.Errorf("the reused output of %s is %q, expected %q", result.Input, job.Outputs[result.Output], earlierOutputs[result.Input])
		}
	}
	if reusedCount != job.Status.ReusedCount {
		return fmt.Errorf("%d results are reused, but the status counts %d", reusedCount, job.Status.ReusedCount)
	}
	return nil
}

// checkSplit requires one output with every record of the text once and in order.
func checkSplit(job *Job) error {
	if len(job.Results) != 1 || !slices.Equal(job.Listing, []string{job.Results[0].Output}) {
		return fmt.Errorf("a split input has %d results and the outputs %q, expected one", len(job.Results), job.Listing)
	}
	if output := job.Outputs[job.Listing[0]]; output != job.Text || job.Concatenation != job.Text {
		return fmt.Errorf("the %d bytes of the pieces' outputs differ from the %d of the input", len(output), len(job.Text))
	}
	return nil
}
