package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// timeXargs times the map command under xargs and bash over cached local files, without a sandbox or durable outputs.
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
	if err := inputs.writeLocalFiles(ctx, directory); err != nil {
		return err
	}
	syscall.Sync() // Writeback would slow the first run.
	var paths []byte
	for number := range inputs.Count {
		paths = fmt.Appendln(paths, inputs.getKey(number))
	}
	for _, parallelism := range options.XargsParallelism {
		// grep exits 1 without a match; the sum below detects real failures.
		command := exec.CommandContext(ctx, "xargs", "-n1", "-P"+strconv.Itoa(parallelism), "bash", "-c", `exec <"$0"; `+options.Command+"; true")
		command.Dir, command.Stdin, command.Env = directory, bytes.NewReader(paths), []string{"LC_ALL=C", "PATH=/usr/local/bin:/usr/bin:/bin"}
		start := time.Now()
		output, err := command.Output()
		elapsed := time.Since(start)
		if err != nil {
			return fmt.Errorf("xargs: %w", err)
		}
		total, lines := 0, strings.Fields(string(output))
		for _, line := range lines {
			count, _ := strconv.Atoi(line) // A malformed line changes the sum.
			total += count
		}
		if len(lines) != inputs.Count || total != inputs.sumMatches() {
			return fmt.Errorf("xargs printed %d lines with sum %d, expected %d with sum %d", len(lines), total, inputs.Count, inputs.sumMatches())
		}
		t.logStep("xargs -P%d took %.3f s", parallelism, elapsed.Seconds())
		report.Figures[fmt.Sprintf("xargs_p%d_seconds", parallelism)] = elapsed.Seconds()
	}
	return nil
}
