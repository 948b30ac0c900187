package service

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// logTimeout bounds the wait for a node, whose tasks are otherwise left out.
	logTimeout = 2 * time.Second
	// maxLogsSize bounds the stderr in one reply, over all nodes.
	maxLogsSize = 16 << 20
)

// GetLogs returns the recent stderr of the job's running tasks, or of those of inputURL if that is set.
// With includesSilent it also lists those that have written none.
func (s *Service) GetLogs(ctx context.Context, user *clusterpb.User, id, inputURL string, includesSilent bool) (*api.JobLogs, error) {
	record, err := s.getVisibleRecord(ctx, user, id)
	logs := &api.JobLogs{Logs: []api.TaskLog{}, HasEnded: err == nil && job.HasEnded(record)}
	if err != nil || logs.HasEnded {
		return logs, err
	}
	member := s.objects.Member
	nodes := member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)
	request := &jobpb.LogsRequest{JobId: id, MaxSize: int64(maxLogsSize / max(len(nodes), 16)), IncludesSilent: includesSilent}
	if strings.HasPrefix(inputURL, jobplan.TaskNamePrefix) {
		request.RowKey, request.MaxSize = []byte(inputURL), maxLogsSize/16
	} else if inputURL != "" {
		input, err := parseObjectLocation(inputURL)
		if err != nil {
			return nil, err
		}
		request.RowKey, request.MaxSize = jobplan.AppendInputName(nil, input), maxLogsSize/16
	}
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if node.TaskMillicores == 0 || !member.IsLive(rpc.NodeID(node.Id)) {
			continue
		}
		calls.Go(func() {
			response, _ := job.ReadLogsMethod.Call(ctx, member.GetTransport(), rpc.NodeID(node.Id), request)
			mutex.Lock()
			defer mutex.Unlock()
			for _, log := range response.GetLogs() {
				formatted := api.TaskLog{Node: node.Name, Attempt: log.Attempt, Offset: log.Offset, Data: append([]byte{}, log.Data...)}
				formatted.Task, formatted.Input, formatted.Phase, formatted.Reducer = describeTask(record.Plan, log.Stage, log.RowKey)
				logs.Logs = append(logs.Logs, formatted)
			}
		})
	}
	calls.Wait()
	slices.SortFunc(logs.Logs, func(first, second api.TaskLog) int {
		return cmp.Or(cmp.Compare(first.Task+first.Input, second.Task+second.Input), cmp.Compare(first.Attempt, second.Attempt))
	})
	return logs, nil
}
