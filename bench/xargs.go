package bench

import (
	"bytes"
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

// downloadConcurrency is the number of large inputs that are downloaded at once, each in parallel parts.
const downloadConcurrency = 4

// timeXargs times the map command under xargs and bash over cached local files, without a sandbox or durable outputs.
// Large inputs are downloaded, which it also times, and then read once more from the disk.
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
	isLarge, start := inputs.MaxSize > pieceSize, time.Now()
	if isLarge {
		err = t.downloadInputs(ctx, inputs, directory)
		report.Figures["download_seconds"] = time.Since(start).Seconds()
	} else {
		err = inputs.writeLocalFiles(ctx, directory)
	}
	if err != nil {
		return err
	}
	syscall.Sync() // Writeback would slow the first run.
	timeRun := func(name string, parallelism int) error {
		elapsed, err := runXargs(ctx, inputs, directory, options.Command, parallelism)
		t.logStep("%s -P%d took %.3f s", name, parallelism, elapsed.Seconds())
		report.Figures[fmt.Sprintf("%s_p%d_seconds", name, parallelism)] = elapsed.Seconds()
		return err
	}
	for _, parallelism := range options.XargsParallelism {
		if isLarge {
			if err := errors.Join(inputs.evictLocalFiles(directory), timeRun("uncached_xargs", parallelism)); err != nil {
				return err
			}
		}
		if err := timeRun("xargs", parallelism); err != nil {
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

func runXargs(ctx context.Context, inputs *inputSet, directory, mapCommand string, parallelism int) (time.Duration, error) {
	var paths []byte
	for number := range inputs.Count {
		paths = fmt.Appendln(paths, inputs.getKey(number))
	}
	// grep exits 1 without a match; the sum below detects real failures.
	command := exec.CommandContext(ctx, "xargs", "-n1", "-P"+strconv.Itoa(parallelism), "bash", "-c", `exec <"$0"; `+mapCommand+"; true")
	command.Dir, command.Stdin, command.Env = directory, bytes.NewReader(paths), []string{"LC_ALL=C", "PATH=/usr/local/bin:/usr/bin:/bin"}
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
