package node

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	minTaskRetryInterval = time.Second
	maxTaskRetryInterval = 30 * time.Second
)

// startTaskRetries lets a storage node run tasks once the cause of a failed set-up, such as a full disk, has passed.
// It is the last step of Start, so the retries alone use closers until Close stops them.
func (n *Node) startTaskRetries() error {
	if n.Store == nil || n.config.DisableTasks || n.taskAgent.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	n.stopTaskRetries = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		for interval := minTaskRetryInterval; wait.Sleep(ctx, interval) == nil; interval = min(2*interval, maxTaskRetryInterval) {
			err := n.prepareSandboxes()
			if err == nil {
				err = n.startTaskAgent()
			}
			if err == nil {
				n.Member.SetTaskResources(n.taskResources.Millicores, n.taskResources.MemoryBytes, n.taskResources.DiskBytes)
				n.logger.Info("this node now runs tasks")
				return
			}
			n.logger.Debug("this node still cannot run tasks", "error", err)
		}
	}()
	return nil
}
