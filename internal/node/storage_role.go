package node

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/agent"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

const uploadPollInterval = 50 * time.Millisecond

func (n *Node) openStore() (err error) {
	if !n.config.hasRole(clusterpb.Role_ROLE_STORAGE) {
		return nil
	}
	// Version 4 created it for all users, and a data directory that the node has not created may admit them.
	directory := n.getDataPath(blobDirectoryName)
	if info, err := os.Stat(directory); err == nil && info.Mode()&0o007 != 0 {
		if err := os.Chmod(directory, info.Mode()&^0o007); err != nil {
			n.logger.Warn("other users of this machine may read the stored objects", "error", err)
		}
	}
	n.Store, err = blob.OpenStore(blob.Config{
		FS: n.newTimedFS("blob", &n.blobSyncs), Directory: directory, CapacityBytes: n.config.StorageCapacityBytes, Logger: n.logger,
	})
	if err != nil {
		return fmt.Errorf("open the blob store: %w", err)
	}
	n.closers = append(n.closers, n.Store.Close)
	return nil
}

// maxSpareSandboxCount bounds the idle memory of the spares, about 5 MB each.
const maxSpareSandboxCount = 16

func (n *Node) openSandboxes() error {
	if n.Store == nil || n.config.DisableTasks {
		return nil
	}
	if n.config.TaskSimulator != nil {
		n.taskResources = agent.Resources{Millicores: 1000 * uint64(cmp.Or(n.config.TaskSlots, 4)), MemoryBytes: 16 << 30, DiskBytes: 1 << 40}
		return nil
	}
	if err := n.prepareSandboxes(); err != nil {
		n.logger.Error("this node cannot build a sandbox: it stores objects and runs no task", "error", err)
	}
	return nil
}

// prepareSandboxes sets Sandboxes and taskResources, unless they are set.
func (n *Node) prepareSandboxes() error {
	if n.Sandboxes != nil || n.config.TaskSimulator != nil {
		return nil
	}
	privatePaths := []string{n.config.ConfigDirectory, n.config.DataDirectory}
	if n.config.HTTPKeyFile != "" {
		privatePaths = append(privatePaths, n.config.HTTPKeyFile)
	}
	// A job of short tasks uses two sandboxes for each core.
	coreCount := cmp.Or(max(0, n.config.TaskSlots), runtime.NumCPU())
	spareCount := min(2*((coreCount-1)/max(1, n.config.NodesPerMachine)+1), maxSpareSandboxCount)
	manager, err := sandbox.NewManager(sandbox.Config{
		Directory: n.getDataPath(sandboxDirectoryName), DisableCgroups: n.config.DisableCgroups,
		ToolDirectories: n.config.ToolDirectories, PrivatePaths: privatePaths, ReserveBytes: n.Store.GetReserveBytes(), Logger: n.logger,
		SpareCount: spareCount, NodesPerMachine: n.config.NodesPerMachine,
	})
	if err != nil {
		return err
	}
	resources, err := agent.DetectResources(n.config.DataDirectory)
	if err != nil {
		manager.Close()
		return err
	}
	if device := findUnprioritizedDisk("/sys", n.config.DataDirectory); device != "" {
		n.logger.Warn("tasks' disk I/O does not yield to requests, because the disk's scheduler is neither bfq nor mq-deadline", "disk", device)
	}
	n.Sandboxes, n.taskResources = manager, resources
	n.addTaskCloser(manager.Close)
	n.taskResources.MemoryBytes = cmp.Or(n.config.TaskMemoryBytes, n.taskResources.MemoryBytes/uint64(max(1, n.config.NodesPerMachine)))
	if n.config.TaskSlots > 0 {
		n.taskResources.Millicores = uint64(n.config.TaskSlots) * 1000
	}
	return nil
}

func (n *Node) startStorage() error {
	if n.Store == nil {
		return nil
	}
	n.countUploads = blob.Serve(n.transport, n.Store, n.Objects.Blobs)
	n.Member.AddStatusSource(func(status *clusterpb.NodeStatus) {
		usage := n.Store.GetUsage()
		// Placement takes a capacity of 0 for unknown, and this store's usage is known.
		status.CapacityBytes, status.FreeBytes, status.CopyCount = max(usage.CapacityBytes, 1), usage.FreeBytes, usage.CopyCount
		status.LacksSandbox = !n.config.DisableTasks && n.taskAgent.Load() == nil
	})
	if n.Sandboxes == nil && n.config.TaskSimulator == nil {
		return nil
	}
	if err := n.startTaskAgent(); err != nil {
		n.logger.Error("this node stores objects and runs no task", "error", err)
		n.Member.SetTaskResources(0, 0, 0)
	}
	return nil
}

func (n *Node) startTaskAgent() error {
	taskAgent, err := agent.New(agent.Config{
		Objects: n.Objects, Store: n.Store, Sandboxes: n.Sandboxes, Simulator: n.config.TaskSimulator, Logger: n.logger,
		Resources: n.taskResources, NodesPerMachine: n.config.NodesPerMachine, Directory: n.getDataPath(agentDirectoryName),
	})
	if err != nil {
		return fmt.Errorf("start the task agent: %w", err)
	}
	n.reportPrograms()
	n.taskAgent.Store(taskAgent)
	n.addTaskCloser(taskAgent.Close)
	return nil
}

// waitForUploads lets a leaving storage node finish its streams. A writer survives the loss of one
// of its nodes, but a rolling restart would otherwise end the second during a long upload.
func (n *Node) waitForUploads() {
	if n.countUploads == nil || n.countUploads() == 0 {
		return
	}
	n.logger.Info("waiting for uploads in progress", "upload_count", n.countUploads())
	// The last sleep lets the reply to the last commit leave.
	for deadline, isBusy := time.Now().Add(n.config.getDrainTimeout()), true; isBusy && time.Now().Before(deadline); time.Sleep(uploadPollInterval) {
		isBusy = n.countUploads() > 0
	}
}
