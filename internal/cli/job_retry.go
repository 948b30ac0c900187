package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
)

// maxComparedInputs bounds the failed inputs that a retry compares with their current versions.
const maxComparedInputs = 100

var errComparisonEnded = errors.New("comparison ended")

func newJobRetryCommand() *cobra.Command {
	var request api.RetryRequest
	var asJSON *bool
	command := newJobIDCommand("retry", "Run a job's failed inputs again and print the new job's ID", func(in *invocation, id string) error {
		newID, err := in.client.RetryJob(in.ctx, id, request)
		if err != nil {
			return err
		}
		if err := printJobID(in, newID, *asJSON); err != nil {
			return err
		}
		warnAboutReplacedInput(in, id)
		return nil
	})
	command.Long = "Start a job over the same pinned inputs, and print its ID. It reuses the intact outputs,\n" +
		"runs the other inputs and reduces over all. A limit that is not given keeps its value.\n" +
		"To read an input that has been replaced since, or to change a command, submit a new job."
	command.Example = `  mobula job wait "$(mobula job retry --memory 8GiB $id)"`
	addLimitFlags(command.Flags(), &request.Limits)
	addMaximumFlags(command.Flags(), &request.MaxTasks, &request.MaxMemoryBytes)
	command.Flags().BoolVar(&request.AllowPartial, "allow-partial", false, "run reduce phases even if inputs fail again")
	command.Flags().BoolVar(&request.AllowDamagedInputs, "allow-damaged-inputs", false, allowDamagedInputsUsage)
	asJSON = addJSONFlag(command)
	return command
}

// warnAboutReplacedInput names the first failed input of job id that has been written since it was pinned.
// The retry has already started, so an error only omits the warning.
func warnAboutReplacedInput(in *invocation, id string) {
	comparedCount := 0
	getPinTime := sync.OnceValues(func() (time.Time, error) { return estimatePinTime(in, id) })
	_ = in.client.ScanJobResults(in.ctx, id, true, func(result *api.TaskResult) error {
		if comparedCount++; result.Input == "" || comparedCount > maxComparedInputs {
			return errComparisonEnded
		}
		var url string
		if name, err := parseObjectURL(result.Input); err != nil {
			pinTime, err := getPinTime()
			if err != nil {
				return err
			}
			url = findNewerObject(in, result.Variables, pinTime)
		} else if result.InputETag != "" || result.Error.Code == api.InputNotFound {
			if current, err := in.client.StatRecord(in.ctx, name.bucket, name.key); err == nil && current.ETag != result.InputETag {
				url = result.Input
			}
		}
		if url == "" {
			return nil
		}
		fmt.Fprintf(in.stderr, "warning: %s has changed since it was pinned, and the retry reads it as it was; submit a new job to read the current version\n",
			escapeText(url))
		return errComparisonEnded
	})
}

// estimatePinTime returns when the first job in the chain of retries of job id was submitted, or left its queue.
func estimatePinTime(in *invocation, id string) (time.Time, error) {
	status, err := in.client.GetJobStatus(in.ctx, id)
	if err != nil {
		return time.Time{}, err
	} else if status.RetryOf != "" {
		return estimatePinTime(in, status.RetryOf)
	}
	pinTime := status.SubmittedAt
	for _, earlierID := range status.After {
		if earlier, err := in.client.GetJobStatus(in.ctx, earlierID); err == nil && earlier.EndedAt.After(pinTime) {
			pinTime = earlier.EndedAt
		}
	}
	return pinTime, nil
}

// findNewerObject returns the URL of an object that one of a row's cells selects and that was written after pinTime, or "".
// The result of a row records no ETags.
func findNewerObject(in *invocation, cells map[string]string, pinTime time.Time) string {
	for _, cell := range slices.Sorted(maps.Values(cells)) {
		name, err := parseURL(cell)
		if err != nil {
			continue
		}
		if !name.isPrefix() && !glob.IsPattern(name.key) {
			if current, err := in.client.StatRecord(in.ctx, name.bucket, name.key); err == nil && current.ModifiedAt.After(pinTime) {
				return cell
			}
			continue
		}
		var url string
		_ = listMatches(in, name, true, listObjects, func(entry listEntry) error {
			if !entry.ModifiedAt.After(pinTime) {
				return nil
			}
			url = entry.URL
			return errComparisonEnded
		})
		if url != "" {
			return url
		}
	}
	return ""
}
