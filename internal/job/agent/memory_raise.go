package agent

import (
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// raiseMemory returns a replacementError with twice the memory if failure is a command's that has exceeded a limit
// below the job's maximum, and otherwise nil.
func (t *attempt) raiseMemory(failure *jobpb.Failure) error {
	exceededBytes, maxBytes := failure.GetMemoryLimitBytes(), t.job.plan.MaxMemoryBytes
	if exceededBytes == 0 || exceededBytes >= maxBytes {
		return nil
	}
	replacement := proto.CloneOf(&t.task)
	replacement.RaisedMemoryBytes = min(2*exceededBytes, maxBytes)
	return replacementError{replacement}
}

// convertTaskError returns the failure of a command that ran in a sandbox with this key.
func convertTaskError(failure *api.TaskError, key sandboxKey) *jobpb.Failure {
	converted := &jobpb.Failure{
		Code: string(failure.Code), ExitCode: int32(failure.ExitCode), Message: failure.Message, Stderr: failure.Stderr,
	}
	if failure.Code == api.MemoryLimitExceeded {
		converted.MemoryLimitBytes = uint64(key.limits.MemoryBytes)
	}
	return converted
}
