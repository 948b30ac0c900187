package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/client"
)

const (
	// downloadConcurrency is the number of large inputs that are downloaded at once, each in parallel parts.
	downloadConcurrency = 4
	// maxArgumentBytes lets xargs give a looping process its whole share, and is below the kernel's usual 2 MiB.
	maxArgumentBytes = 1 << 20
)

// timeXargs times the map command under xargs and bash over cached local files, without a sandbox or durable outputs.
// Large inputs are downloaded, which it also times, and then read once more from the disk.
// A worker's script is also timed as one process for each core that loops over its share of the files.
func (t *Target) timeXargs(ctx context.Context, inputs *inputSet, options JobOptions, report *Report) error {
	if len(options.XargsParallelism) == 0 {
		return nil
	}
	directory, err := os.MkdirTemp("", "mobula-xargs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	t.logStep("writing local files")
	sample := *inputs
	sample.Count = min(inputs.Count, cmp.Or(options.XargsInputCount, inputs.Count))
	if options.Kind != CountInWorker {
		inputs = &sample
	}
	isLarge, start := inputs.MaxSize > pieceSize, time.Now()
	if isLarge {
		err = t.downloadInputs(ctx, inputs, directory)
		report.Figures["download_seconds"] = time.Since(start).Seconds()
	} else {
		err = inputs.writeLocalFiles(ctx, directory)
	}
	if err := errors.Join(err, os.WriteFile(filepath.Join(directory, workerScriptName), workerScript, 0o644)); err != nil {
		return err
	}
	syscall.Sync() // Writeback would slow the first run.
	for _, parallelism := range options.XargsParallelism {
		timeRun := func(name string, inputs *inputSet, filesPerProcess int) error {
			arguments := []string{"-n" + strconv.Itoa(filesPerProcess), "-P" + strconv.Itoa(parallelism)}
			elapsed, err := runXargs(ctx, inputs, directory, arguments, options)
			if err != nil {
				return err
			}
			name = fmt.Sprintf("%s_p%d", name, parallelism)
			t.logStep("%s took %.3f s for %d inputs", name, elapsed.Seconds(), inputs.Count)
			report.Figures[name+"_seconds"] = elapsed.Seconds()
			report.Figures[name+"_inputs_per_second"] = float64(inputs.Count) / elapsed.Seconds()
			return nil
		}
		if isLarge {
			err = errors.Join(inputs.evictLocalFiles(directory), timeRun("uncached_xargs", &sample, 1))
		}
		if options.Kind == CountInWorker {
			err = errors.Join(err, timeRun("loop", inputs, (inputs.Count+parallelism-1)/parallelism))
		}
		if err := errors.Join(err, timeRun("xargs", &sample, 1)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Target) downloadInputs(ctx context.Context, inputs *inputSet, directory string) error {
	return forEachIndex(ctx, inputs.Count, downloadConcurrency, func(ctx context.Context, number int) error {
		file, err := inputs.createLocalFile(directory, number)
		if err != nil {
			return err
		}
		defer file.Close()
		status, err := t.getClient(0).StatObject(ctx, t.bucket, inputs.getKey(number))
		if err != nil {
			return err
		}
		return t.getClient(0).Download(ctx, t.bucket, inputs.getKey(number), status, file, client.DownloadOptions{})
	})
}

// evictLocalFiles removes the synced files under directory from the page cache.
func (s *inputSet) evictLocalFiles(directory string) error {
	for number := range s.Count {
		file, err := os.Open(filepath.Join(directory, s.getKey(number)))
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func runXargs(ctx context.Context, inputs *inputSet, directory string, arguments []string, options JobOptions) (time.Duration, error) {
	var paths []byte
	for number := range inputs.Count {
		paths = fmt.Appendln(paths, inputs.getKey(number))
	}
	// grep exits 1 without a match; the sum below detects real failures.
	script := `exec <"$1"; ` + options.Command + "; true"
	if options.Kind == CountInWorker {
		script = "exec " + options.Command + ` "$@"`
	}
	searchPath := "/usr/local/bin:/usr/bin:/bin"
	if options.Prefix != "" {
		prefix, err := filepath.Abs(options.Prefix)
		if err != nil {
			return 0, err
		}
		searchPath = prefix + "/bin:" + searchPath
	}
	arguments = append(arguments, "-s"+strconv.Itoa(maxArgumentBytes), "bash", "-c", script, "bash")
	command := exec.CommandContext(ctx, "xargs", arguments...)
	command.Dir, command.Stdin = directory, bytes.NewReader(paths)
	command.Env = []string{"LC_ALL=C", "OMP_NUM_THREADS=1", "PATH=" + searchPath}
	start := time.Now()
	output, err := command.Output()
	elapsed := time.Since(start)
	if err != nil {
		return 0, fmt.Errorf("xargs: %w", err)
	}
	total, lines := 0, strings.Fields(string(output))
	for _, line := range lines {
		count, _ := strconv.Atoi(line) // A malformed line changes the sum.
		total += count
	}
	if len(lines) != inputs.Count || total != inputs.sumMatches() {
		return 0, fmt.Errorf("xargs printed %d lines with sum %d, expected %d with sum %d", len(lines), total, inputs.Count, inputs.sumMatches())
	}
	return elapsed, nil
}
