package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// userSetupConcurrency bounds the users that are being created at once.
const userSetupConcurrency = 32

// LongTaskOptions configure the workload of many users' long tasks.
type LongTaskOptions struct {
	UserCount, TasksPerUser int
	Duration                time.Duration
}

// taskEvent is the start (+1) or the end (-1) of a task, by its node's clock.
type taskEvent struct {
	unixMilliseconds int64
	change           int
}

// RunLongTasks submits one job for each user at once, and finds the peak count of running tasks from the times that they print.
func (t *Target) RunLongTasks(ctx context.Context, options LongTaskOptions) (*Report, error) {
	users, inputs := make([]*Target, options.UserCount), make([]*inputSet, options.UserCount)
	t.logStep("preparing %d users", options.UserCount)
	err := forEachIndex(ctx, options.UserCount, userSetupConcurrency, func(ctx context.Context, index int) (err error) {
		if users[index], err = t.connectNewUser(ctx, index); err != nil {
			return err
		}
		defer users[index].Close() // Only idle connections close, and the job opens one again.
		inputs[index], err = users[index].storeInputs(ctx, Dataset{Count: options.TasksPerUser, MinSize: baseSize, MaxSize: baseSize}, false)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := t.waitForStart(ctx, "start", 0); err != nil {
		return nil, err
	}
	t.logStep("submitting")
	command := fmt.Sprintf("start=$(date +%%s%%3N); sleep %g; echo $start $(date +%%s%%3N) $(grep -c %s)", options.Duration.Seconds(), Motif)
	report, start := t.newReport("long-tasks"), time.Now()
	var events []taskEvent
	var mutex sync.Mutex
	err = forEachIndex(ctx, options.UserCount, options.UserCount, func(ctx context.Context, index int) error {
		user := users[index]
		defer user.Close()
		spec := user.newJobSpec(command, client.FormatURL(user.bucket, inputPrefix))
		spec.Limits = api.Limits{CPU: 0.1, MemoryBytes: 128 << 20}
		status, err := runJob(ctx, user.getClient(index), spec)
		if err != nil {
			return err
		}
		report.recordRequest(start, nil, "job")
		var output bytes.Buffer
		if err := user.getClient(index).WriteJobOutputs(ctx, status.ID, &output); err != nil {
			return err
		}
		jobEvents, err := parseTaskEvents(output.String(), inputs[index].matchCounts)
		mutex.Lock()
		defer mutex.Unlock()
		events = append(events, jobEvents...)
		report.Figures["remote_input_count"] += float64(status.RemoteInputCount)
		report.Figures["retry_count"] += float64(status.RetryCount)
		return err
	})
	if err != nil {
		return nil, err
	}
	peakCount, peakTime := findPeak(events)
	report.Figures["peak_running_count"], report.Figures["seconds_to_peak"] = float64(peakCount), peakTime.Sub(start).Seconds()
	return report.computeSummaries()
}

func parseTaskEvents(output string, matchCounts []int) (events []taskEvent, err error) {
	lines := slices.Collect(strings.Lines(output))
	if len(lines) != len(matchCounts) {
		return nil, fmt.Errorf("a job printed %d lines, expected %d", len(lines), len(matchCounts))
	}
	for index, line := range lines {
		start, end, matchCount := taskEvent{change: 1}, taskEvent{change: -1}, 0
		if _, err := fmt.Sscan(line, &start.unixMilliseconds, &end.unixMilliseconds, &matchCount); err != nil || matchCount != matchCounts[index] {
			return nil, fmt.Errorf("a task printed %q, expected two times and %d", line, matchCounts[index])
		}
		events = append(events, start, end)
	}
	return events, nil
}

func findPeak(events []taskEvent) (peakCount int, peakTime time.Time) {
	slices.SortFunc(events, func(first, second taskEvent) int {
		return cmp.Or(cmp.Compare(first.unixMilliseconds, second.unixMilliseconds), first.change-second.change)
	})
	runningCount := 0
	for _, event := range events {
		if runningCount += event.change; runningCount > peakCount {
			peakCount, peakTime = runningCount, time.UnixMilli(event.unixMilliseconds)
		}
	}
	return peakCount, peakTime
}
