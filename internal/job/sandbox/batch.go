package sandbox

import (
	"bytes"
	"context"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// A request and its reply cost the node and the runner a wake-up each, which is as much as a short task's own work. A batch shares them.
// It yields only plain successes: a task that fails, runs long or leaves large files is void, and runs again alone. See journal/task-batches.md.

const (
	// MaxBatchBytes is the size of inputs that one socket buffer takes under the kernel's default limit.
	MaxBatchBytes = 320 << 10
	// No task of a batch starts after maxBatchDuration.
	maxBatchDuration = 100 * time.Millisecond
)

// BatchInput is the input of one task of a batch.
type BatchInput struct {
	Name, URL string
	Data      []byte
	// ModifiedUnixMs is as in File.
	ModifiedUnixMs int64
	// With IsRow, the file is the only one of Task.RowFiles.
	IsRow     bool
	Variables []string
}

// BatchResult is what a task of a batch has produced.
type BatchResult struct {
	// Failure is nil unless the command is a worker, which is too costly to fail twice.
	Failure        *api.TaskError
	Stdout, Stderr []byte
	Report         Report
}

// RunBatch runs command on the inputs in order, and returns the results of the first ones. The caller runs the others
// with RunTask. isDeclined says that the work on one of those has been wasted. After an error the caller closes the sandbox.
func (s *Sandbox) RunBatch(ctx context.Context, command string, inputs []BatchInput) (results []BatchResult, isDeclined bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failure, err := s.prepareRequest(ctx); failure != nil || err != nil {
		return nil, true, err
	}
	if len(s.spec.JobFiles.assetCheck.listUncertainPaths()) > 0 {
		return nil, true, nil
	}
	request := &sandboxpb.Request{}
	for _, input := range inputs {
		member := &sandboxpb.Request{InputUrl: []byte(replaceNUL(input.URL)), Variables: input.Variables}
		task := Task{Input: &File{Name: input.Name, Data: input.Data, ModifiedUnixMs: input.ModifiedUnixMs}}
		if input.IsRow {
			task = Task{RowFiles: []File{*task.Input}}
		}
		files, failure := s.listInputFiles(member, task)
		if member.Files = inlineFiles(files); failure != nil || member.Files == nil {
			return nil, true, nil
		}
		request.Batch = append(request.Batch, member)
	}
	if failure, err := s.execute(ctx, request, Task{Command: command}); failure != nil || err != nil {
		return nil, true, err
	}
	replies := s.runner.lastReply.Batch
	for _, reply := range replies {
		report := newReport(reply, s.runner.lastCPUMicroseconds/int64(len(replies)))
		results = append(results, BatchResult{
			Failure: convertFailure(reply.Failure), Stdout: bytes.Clone(reply.Stdout), Stderr: bytes.Clone(reply.Stderr),
			Report: report,
		})
	}
	return results, s.runner.lastReply.IsDeclined, nil
}

func (r *Runner) runBatch(requests []*sandboxpb.Request) (*sandboxpb.Reply, error) {
	batch, start, outputSize := &sandboxpb.Reply{}, time.Now(), 0
	var unprobed *Execution
	for _, request := range requests {
		task := newExecution(r, request)
		task.isBatched, task.isProvisional = true, true
		reply, err := task.run()
		if err == nil {
			err = r.inputs.withdraw(request)
		}
		if err != nil {
			return batch, err
		}
		if batch.IsDeclined = reply == nil; batch.IsDeclined {
			break
		}
		if task.needsScratchProbe {
			unprobed = task
		}
		reply.Stdout, reply.Stderr = bytes.Clone(reply.Stdout), bytes.Clone(reply.Stderr)
		batch.Batch, outputSize = append(batch.Batch, reply), outputSize+len(reply.Stdout)
		for _, file := range reply.Files {
			outputSize += len(file.Name) + len(file.Data)
		}
		if outputSize > MaxBatchBytes || time.Since(start) > maxBatchDuration {
			break
		}
	}
	if unprobed != nil && unprobed.checkFinalFreeSpace() != nil {
		return &sandboxpb.Reply{IsDeclined: true}, nil
	}
	return batch, nil
}
