package sandbox

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// This is the node's side of a sandbox whose command is a worker. See worker.go for the runner's.

// HasWorker reports whether a worker waits for the next task. It must not be called during a task.
func (s *Sandbox) HasWorker() bool { return s.runner != nil && s.runner.lastReply.GetHasWorker() }

// listSources returns the value of Request.Sources.
func listSources(files []File) (sources []*sandboxpb.FileSource, _ error) {
	for _, file := range files {
		if file.Path == "" {
			continue
		}
		var stat unix.Stat_t
		if err := unix.Stat(file.Path, &stat); err != nil {
			return nil, fmt.Errorf("stat %s: %w", file.Path, err)
		}
		sources = append(sources, &sandboxpb.FileSource{Name: []byte(file.Name), Source: fmt.Sprint(stat.Dev, stat.Ino)})
	}
	return sources, nil
}

// checkWorkerReads is checkInputs for a worker's task, which has ended with the failure reported. isShared is set for
// damage that later tasks may read too: that of an asset, or of any file if the task has variables. The worker may have
// kept that data whatever its answer, and must serve no other task.
func (s *Sandbox) checkWorkerReads(
	ctx context.Context, check *inputCheck, task Task, reported *sandboxpb.Failure,
) (failure *sandboxpb.Failure, isShared bool, err error) {
	reply, shared := s.runner.lastReply, &inputCheck{assets: check.assets}
	failure, err = s.checkInputs(ctx, shared, &sandboxpb.Reply{Reads: reply.StartReads, Stderr: reply.Stderr})
	if failure != nil || err != nil {
		reply.IsStartFailure = true
		return cmp.Or(reported, failure), true, err
	}
	if len(task.Variables) > 0 {
		shared = check
	}
	if failure, err = s.checkInputs(ctx, shared, reply); failure != nil || err != nil {
		return cmp.Or(reported, failure), true, err
	}
	if reported == nil && shared != check {
		reported, err = s.checkInputs(ctx, check, reply)
	}
	return reported, false, err
}
