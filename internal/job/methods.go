package job

import (
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The methods of a scheduler.
var (
	// NotifyMethod passes a running job's record to a scheduler, which claims the job if it has no live
	// scheduler. The call returns once a claim has been committed.
	NotifyMethod = rpc.NewMethod[jobpb.Record, rpc.Empty]("job.Notify", rpc.Control)
	// NotifyQueueMethod passes the record of a job that has been queued, or has ended in the queue.
	NotifyQueueMethod = rpc.NewMethod[jobpb.Record, rpc.Empty]("job.NotifyQueue", rpc.Control)
	// StatusMethod returns the record with current progress when the job ends, or after the request's wait.
	StatusMethod = rpc.NewMethod[jobpb.StatusRequest, jobpb.Record]("job.Status", rpc.Control)
)

// The methods of an agent.
var (
	// ExchangeMethod assigns and revokes attempts. The agent holds one request of a session until it has
	// outcomes to report or a heartbeat is due. The error is Stale if the request's epoch is superseded.
	ExchangeMethod = rpc.NewMethod[jobpb.ExchangeRequest, jobpb.ExchangeResponse]("job.Exchange", rpc.Control)
	// EndMethod ends all attempts of a job.
	EndMethod = rpc.NewMethod[jobpb.EndRequest, rpc.Empty]("job.End", rpc.Control)
	// RunPieceMethod is called by the node of a split task. It fails with Overloaded if the agent has no idle slot.
	RunPieceMethod = rpc.NewMethod[jobpb.PieceRequest, jobpb.PieceResponse]("job.RunPiece", rpc.Data).ForStorageNodes()
	// ReadLogsMethod returns nothing for a job that has no running task on the node.
	ReadLogsMethod = rpc.NewMethod[jobpb.LogsRequest, jobpb.LogsResponse]("job.ReadLogs", rpc.Data)
	// FindHostChangeMethod visits every file that tasks on the host can see, which takes seconds.
	FindHostChangeMethod = rpc.NewMethod[rpc.Empty, jobpb.HostChange]("job.FindHostChange", rpc.Control)

	// OpenShellMethod returns when the shell has been admitted and has its files.
	OpenShellMethod = rpc.NewMethod[jobpb.OpenShellRequest, rpc.Empty]("job.OpenShell", rpc.Control)
	// ReadShellMethod waits briefly for output. It and the next two fail with Absent for another user's shell.
	ReadShellMethod  = rpc.NewMethod[jobpb.ShellRequest, jobpb.ShellResponse]("job.ReadShell", rpc.Data)
	WriteShellMethod = rpc.NewMethod[jobpb.ShellRequest, jobpb.ShellResponse]("job.WriteShell", rpc.Data)
	CloseShellMethod = rpc.NewMethod[jobpb.ShellRequest, jobpb.ShellResponse]("job.CloseShell", rpc.Data)
)

// RequestTimeout bounds a request's wait for the cluster.
const RequestTimeout = 9 * time.Second
