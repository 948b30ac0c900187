package result

import (
	"cmp"
	"fmt"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// A timeout is not the command's fault if stalls took 1/stallDivisor of it.
const stallDivisor = 10

// Observation is what a node has seen of one attempt. Its zero value is a success.
type Observation struct {
	// UnavailableInput is set if no node can deliver an input.
	UnavailableInput *jobpb.Failure
	// InputFault is this node's error in delivering or verifying an input. The commands may have read wrong bytes.
	InputFault error
	// RefusedOutput is set if the node has stopped accepting stdout, which also causes a Fault.
	RefusedOutput *jobpb.Failure
	// Fault is any other error of the system.
	Fault error

	// Command is the failure that the sandbox has reported.
	Command *jobpb.Failure
	// StallDuration is how long stdin and stdout were blocked by the system, and Timeout the task's limit.
	StallDuration, Timeout time.Duration
	// RefusedFiles is set if the named files cannot be stored.
	RefusedFiles *jobpb.Failure
}

// Decide returns the task's failure, or nil for a success. An error means that the attempt has no result, and the task runs again.
// A cause precedes its possible effects, and a fault of the system precedes what a command did under it.
func Decide(observed *Observation) (*jobpb.Failure, error) {
	switch {
	case observed.UnavailableInput != nil:
		return observed.UnavailableInput, nil
	case observed.InputFault != nil:
		return nil, observed.InputFault
	case observed.RefusedOutput != nil:
		return observed.RefusedOutput, nil
	case observed.Fault != nil:
		return nil, observed.Fault
	case observed.Command.GetCode() == string(api.Timeout) && observed.StallDuration >= observed.Timeout/stallDivisor:
		return nil, fmt.Errorf("the task reached its time limit of %v, but its input or output had stalled for %v",
			observed.Timeout, observed.StallDuration.Round(time.Millisecond))
	}
	return cmp.Or(observed.Command, observed.RefusedFiles), nil
}

// IsSuccess reports whether nothing that has been observed so far prevents a success.
func (o *Observation) IsSuccess() bool {
	failure, err := Decide(o)
	return failure == nil && err == nil
}
