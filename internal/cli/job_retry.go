package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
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
	_ = in.client.ScanJobResults(in.ctx, id, true, func(result *api.TaskResult) error {
		name, err := parseObjectURL(result.Input)
		if comparedCount++; err != nil || comparedCount > maxComparedInputs {
			return errComparisonEnded
		}
		if result.InputETag == "" && result.Error.Code != api.InputNotFound {
			return nil
		}
		if current, err := in.client.StatRecord(in.ctx, name.bucket, name.key); err != nil || current.ETag == result.InputETag {
			return nil
		}
		fmt.Fprintf(in.stderr, "warning: %s has changed since it was pinned, and the retry reads it as it was; submit a new job to read the current version\n",
			escapeText(result.Input))
		return errComparisonEnded
	})
}
