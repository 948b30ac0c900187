package agent

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/rpc"
)

// runningCommands lets a request for logs find the sandboxes in which a job's commands run.
type runningCommands struct {
	// mutex is held while a log is read, so that its sandbox cannot go to another task meanwhile.
	mutex     sync.Mutex
	sandboxes map[*execution]*sandbox.Sandbox
}

// runTask runs one of the commands of e.
func (r *runningCommands) runTask(e *execution, box *sandbox.Sandbox, task sandbox.Task) (*api.TaskError, error) {
	r.mutex.Lock()
	if r.sandboxes == nil {
		r.sandboxes = map[*execution]*sandbox.Sandbox{}
	}
	r.sandboxes[e] = box
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		delete(r.sandboxes, e)
		r.mutex.Unlock()
	}()
	return box.RunTask(e.ctx, task)
}

func (a *Agent) handleReadLogs(_ context.Context, _ rpc.NodeID, request *jobpb.LogsRequest) (*jobpb.LogsResponse, error) {
	a.mutex.Lock()
	j := a.jobs[request.JobId]
	a.mutex.Unlock()
	response := &jobpb.LogsResponse{}
	if j == nil {
		return response, nil
	}
	j.commands.mutex.Lock()
	defer j.commands.mutex.Unlock()
	for e, box := range j.commands.sandboxes {
		task := &e.attempt.task
		rowKey := jobplan.GetRowKey(j.plan, task)
		if len(request.RowKey) > 0 && (task.Stage > 0 || !bytes.Equal(jobplan.GetMatchKey(0, rowKey), request.RowKey)) {
			continue
		}
		data, size := box.ReadLog()
		if data = data[max(0, len(data)-int(request.MaxSize)/len(j.commands.sandboxes)):]; len(data) == 0 && !request.IncludesSilent {
			continue
		}
		for e.logID == 0 {
			e.logID = rand.Uint32()
		}
		response.Logs = append(response.Logs, &jobpb.TaskLog{
			Stage: task.Stage, RowKey: rowKey, Attempt: e.logID, Offset: e.stderrSize + size - int64(len(data)), Data: data,
		})
	}
	return response, nil
}
