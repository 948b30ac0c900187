package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// imageMapCommand is mapCommand with a nonce that starts with the marker of the task's image.
var imageMapCommand = strings.Replace(mapCommand, "sleep ", "nonce=$(print-marker)$nonce; sleep ", 1)

// JobImage is the version that a job's image name selected at its submission.
type JobImage struct {
	// Reference is empty if an earlier change of the name had an unknown outcome.
	Reference string
	// Markers holds what print-marker prints in each version of the name.
	Markers map[string]string
}

// runImageJob runs a job in a new image, and moves or removes the image's name as soon as the job has been accepted.
func (w *Workload) runImageJob(random *rand.Rand) bool {
	prefix, err := os.MkdirTemp("", "history-image-")
	if err != nil {
		return false
	}
	defer os.RemoveAll(prefix)
	job := w.newJob([]api.Phase{{Type: api.Map, Command: imageMapCommand}})
	job.Spec.Inputs = []string{
		client.FormatURL(w.recorder.history.Bucket, w.groups[random.IntN(len(w.groups))].getDirectory()),
	}
	job.Spec.Image, job.Image = w.newUniqueKey("", "image"), &JobImage{Markers: map[string]string{}}
	defer w.recorder.Failover.RemoveImage(w.ctx, job.Spec.Image) //nolint:errcheck // A remaining image is harmless.
	// The name has an earlier version, which a stale read would select.
	_, firstErr := w.addImageVersion(job, prefix)
	reference, err := w.addImageVersion(job, prefix)
	if err != nil || !w.submitJob(job, random) {
		return false
	}
	if firstErr == nil {
		job.Image.Reference = reference
	}
	// The job must not depend on whether these succeed.
	if random.IntN(2) == 0 {
		_, _ = w.addImageVersion(job, prefix)
	} else {
		_ = w.recorder.Failover.RemoveImage(w.ctx, job.Spec.Image)
	}
	w.recordJob(job)
	return true
}

func (w *Workload) addImageVersion(job *Job, prefix string) (reference string, err error) {
	marker := w.newUniqueKey("", "marker") + "."
	program := filepath.Join(prefix, "bin", "print-marker")
	err = errors.Join(
		os.MkdirAll(filepath.Dir(program), 0o755),
		os.WriteFile(program, []byte("#!/bin/sh\necho "+marker+"\n"), 0o755),
	)
	if err != nil {
		return "", err
	}
	image, err := w.recorder.Failover.AddImage(
		w.stopping,
		job.Spec.Image,
		client.ImageSource{Prefix: prefix, Base: api.HostImage},
	)
	if err != nil {
		return "", err
	}
	job.Image.Markers[image.Reference] = marker
	return image.Reference, nil
}

// checkImage requires that the job has pinned the current version of its image, and that every task has run in it.
func checkImage(job *Job) error {
	if job.Image == nil {
		return nil
	}
	if job.Image.Reference != "" && job.Status.Image != job.Image.Reference {
		return fmt.Errorf("the job has image %s, expected %s", job.Status.Image, job.Image.Reference)
	}
	marker := job.Image.Markers[job.Status.Image]
	for line := range strings.Lines(job.Concatenation) {
		if !strings.Contains(line, " "+marker) {
			return fmt.Errorf("output line %q lacks the marker %s of image %s", line, marker, job.Status.Image)
		}
	}
	return nil
}
