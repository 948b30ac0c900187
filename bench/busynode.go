package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	busyCommand = "while :; do :; done & while :; do :; done"
	// maxCandidatesPerTask bounds the objects that are stored to find enough on one pair of nodes.
	maxCandidatesPerTask = 200
	statusPollInterval   = 20 * time.Millisecond
	taskStartTimeout     = time.Minute
)

// BusyNodeOptions configure the workload that aims busy tasks at one node.
type BusyNodeOptions struct {
	// Load applies to the reads, and again to the writes.
	Load
	TaskCount int
	CPU       float64
	// KillCommand, if set, is a bash command that kills the node named $NODE.
	KillCommand string
}

// RunBusyNode times reads of one node pair's objects, and writes, before and while busy tasks run on those objects.
func (t *Target) RunBusyNode(ctx context.Context, options BusyNodeOptions) (_ *Report, err error) {
	node, keys, err := t.storeOnOnePair(ctx, options.TaskCount)
	if err != nil {
		return nil, err
	}
	report := t.newReport("busy-node")
	if err := t.timeReadsAndWrites(ctx, options.Load, keys, report, "idle"); err != nil {
		return nil, err
	}
	spec := t.newJobSpec(busyCommand)
	spec.Limits.CPU = options.CPU
	for _, key := range keys {
		spec.LiteralInputs = append(spec.LiteralInputs, client.FormatURL(t.bucket, key))
	}
	t.logStep("aiming %d tasks at %s", len(keys), node)
	id, err := t.getClient(1).SubmitJob(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.getClient(1).CancelJob(context.WithoutCancel(ctx), id)) }()
	allRun := func(status *api.JobStatus) bool { return status.RunningCount >= int64(len(keys)) }
	if _, err := t.waitForStatus(ctx, id, allRun); err != nil {
		return nil, err
	}
	if err := t.timeReadsAndWrites(ctx, options.Load, keys, report, "busy"); err != nil {
		return nil, err
	}
	if options.KillCommand != "" {
		command := exec.CommandContext(ctx, "bash", "-c", options.KillCommand)
		command.Env = append(os.Environ(), "NODE="+node)
		start := time.Now()
		if output, err := command.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("kill command: %w: %s", err, output)
		}
		status, err := t.waitForStatus(ctx, id, func(status *api.JobStatus) bool { return status.RetryCount > 0 && allRun(status) })
		if err != nil {
			return nil, err
		}
		report.Figures["restart_seconds"], report.Figures["retry_count"] = time.Since(start).Seconds(), float64(status.RetryCount)
	}
	return report.computeSummaries()
}

func formatBusyObject(key string) []byte { return fmt.Appendf(nil, "%-*s", baseSize, key) }

// storeOnOnePair stores objects until count of them have the same holders. It returns the first holder and their keys.
func (t *Target) storeOnOnePair(ctx context.Context, count int) (node string, keys []string, err error) {
	errFound := errors.New("enough objects have the same holders")
	keysByHolders := map[string][]string{}
	var mutex sync.Mutex
	err = forEachIndex(ctx, count*maxCandidatesPerTask, min(count, setupConcurrency), func(ctx context.Context, index int) error {
		key := fmt.Sprintf("%s%07d", inputPrefix, index)
		if _, err := t.getClient(index).PutObject(ctx, t.bucket, key, formatBusyObject(key), client.PutOptions{}); err != nil {
			return err
		}
		status, err := t.getClient(index).StatObject(ctx, t.bucket, key)
		if err != nil || len(status.Copies) < 2 {
			return err
		}
		var holders []string
		for _, stored := range status.Copies {
			holders = append(holders, stored.Node)
		}
		slices.Sort(holders)
		mutex.Lock()
		defer mutex.Unlock()
		name := fmt.Sprint(holders)
		if keysByHolders[name] = append(keysByHolders[name], key); len(keysByHolders[name]) == count {
			node, keys = holders[0], keysByHolders[name]
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return node, keys, nil
	}
	return "", nil, errors.Join(err, fmt.Errorf("no pair of nodes holds %d of the stored objects", count))
}

func (t *Target) timeReadsAndWrites(ctx context.Context, load Load, keys []string, report *Report, condition string) error {
	t.logStep("timing reads and writes, %s", condition)
	readKey := func(ctx context.Context, index int, key string) (requestErr, wrongAnswer error) {
		data, _, err := t.getClient(index).GetObject(ctx, t.bucket, key)
		if err == nil && !bytes.Equal(data, formatBusyObject(key)) {
			return nil, fmt.Errorf("%s has %d bytes that differ from those written", key, len(data))
		}
		return err, nil
	}
	var written []string
	var mutex sync.Mutex
	var group errgroup.Group
	group.Go(func() error {
		return t.runLoad(ctx, load, nil, report, "get "+condition, func(ctx context.Context, index int) (error, error) {
			return readKey(ctx, index, keys[index%len(keys)])
		})
	})
	group.Go(func() error {
		return t.runLoad(ctx, load, nil, report, "put "+condition, func(ctx context.Context, index int) (error, error) {
			key := fmt.Sprintf("%s/%d", condition, index)
			_, err := t.getClient(index).PutObject(ctx, t.bucket, key, formatBusyObject(key), client.PutOptions{})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				written = append(written, key)
			}
			return err, nil
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return forEachIndex(ctx, len(written), setupConcurrency, func(ctx context.Context, index int) error {
		return errors.Join(readKey(ctx, index, written[index]))
	})
}

func (t *Target) waitForStatus(ctx context.Context, id string, isSatisfied func(*api.JobStatus) bool) (*api.JobStatus, error) {
	for deadline := time.Now().Add(taskStartTimeout); ; wait.Pause(ctx, statusPollInterval) {
		status, err := t.getClient(1).GetJobStatus(ctx, id)
		if err != nil || isSatisfied(status) {
			return status, err
		}
		if status.State != api.JobRunning || time.Now().After(deadline) {
			return nil, fmt.Errorf("job %s does not run all its tasks; lower their CPU limit: %+v", id, status)
		}
	}
}
