package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func newKeyRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ACCESS_KEY",
		Short: "Revoke an access key and the URLs that it has presigned",
		Long:  "The jobs that the key has submitted continue, and the command names them. If the key has leaked, give --cancel-jobs.",
		Example: `  mobula admin key revoke MBQ4ZK7T2W5XH3JD6NRA
  mobula admin key revoke MBQ4ZK7T2W5XH3JD6NRA --cancel-jobs`,
		Args: cobra.ExactArgs(1),
	}
	cancelsJobs := command.Flags().Bool("cancel-jobs", false, "cancel the key's queued and running jobs, also if it has been revoked already")
	command.RunE = runWithClient(func(in *invocation) error {
		key := in.arguments[0]
		err := in.client.RevokeAccessKey(in.ctx, key)
		if err != nil && (!*cancelsJobs || client.GetErrorCode(err) != api.CodeNotFound) {
			return err
		}
		jobCount, unattributedCount, jobErr := reportJobsOfKey(in, key, *cancelsJobs)
		switch {
		case jobErr != nil && *cancelsJobs:
			return fmt.Errorf("the key is not valid, but its jobs may continue; repeat the command with a valid key: %w", jobErr)
		case jobErr != nil:
			fmt.Fprintf(in.stderr, "The key is revoked. Its jobs continue, and could not be listed: %v\n", jobErr)
		case unattributedCount > 0 && *cancelsJobs:
			return errors.Join(err, fmt.Errorf("the key is not valid, but may have submitted the %d jobs that record no key; "+
				"cancel those of its user with 'mobula job cancel'", unattributedCount))
		case jobCount == 0:
			return err // A key that neither exists nor has a job may be mistyped.
		}
		return nil
	})
	return command
}

// reportJobsOfKey names the unfinished jobs that key has or may have submitted, and returns both numbers.
func reportJobsOfKey(in *invocation, key string, cancelsJobs bool) (jobCount, unattributedCount int, err error) {
	isReported := map[string]bool{}
	visitPage := func(page []*api.JobStatus) error {
		for _, job := range page {
			switch {
			case isReported[job.ID], job.AccessKey != key && job.AccessKey != "":
				continue
			case job.AccessKey == "":
				unattributedCount++
				fmt.Fprintf(in.stderr, "Job %s of user %s continues, and does not record its key.\n", job.ID, job.Owner)
			case cancelsJobs:
				if err := in.client.CancelJob(in.ctx, job.ID); err != nil {
					return err
				}
				fmt.Fprintf(in.stderr, "Job %s is cancelled.\n", job.ID)
			default:
				fmt.Fprintf(in.stderr, "Job %s continues; --cancel-jobs ends it.\n", job.ID)
			}
			if isReported[job.ID] = true; job.AccessKey == key {
				jobCount++
			}
		}
		return nil
	}
	// In this order, a job that starts meanwhile is not missed.
	for _, state := range []api.JobState{api.JobQueued, api.JobRunning} {
		err = errors.Join(err, in.client.ScanJobs(in.ctx, api.JobQuery{State: state}, visitPage))
	}
	return jobCount, unattributedCount, err
}
