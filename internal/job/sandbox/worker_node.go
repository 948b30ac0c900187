package sandbox

import (
	"context"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// This is the node's side of a sandbox whose command is a worker. See worker.go for the runner's.

// HasWorker reports whether a worker waits for the next task. It must not be called during a task.
func (s *Sandbox) HasWorker() bool { return s.runner != nil && s.runner.lastReply.GetHasWorker() }

// checkWorkerAssets returns the failure of a task that has read a damaged asset, whatever its answer. Its worker may
// have kept that data, and must serve no other task.
func (s *Sandbox) checkWorkerAssets(ctx context.Context, check *inputCheck) (*sandboxpb.Failure, error) {
	reply, assets := s.runner.lastReply, &inputCheck{assets: check.assets}
	failure, err := s.checkInputs(ctx, assets, &sandboxpb.Reply{Reads: reply.StartReads, Stderr: reply.Stderr})
	if failure != nil || err != nil {
		reply.IsStartFailure = true
		return failure, err
	}
	return s.checkInputs(ctx, assets, reply)
}
