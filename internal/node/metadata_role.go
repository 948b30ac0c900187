package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// metadataStartTimeout is how long the other roles wait for the metadata role, which then starts in the background.
	metadataStartTimeout  = 3 * time.Second
	metadataRetryInterval = 5 * time.Second
	// The default cache is a share of the memory of the machine or the container, within bounds. See journal/scale.md.
	memoryPerCacheByte    = 12
	minMemoryPerCacheByte = 4
	minMetadataCacheBytes = 512 << 20
	maxMetadataCacheBytes = 3 << 30
	// metadataStopTimeout bounds a shutdown's wait for a full or failed disk. The log makes the final flush optional.
	metadataStopTimeout = 8 * time.Second

	// A failed disk must pass every check for a probation period before the replicas restart. The period doubles with each failure.
	minDiskProbationPeriod = 5 * time.Second
	maxDiskProbationPeriod = 160 * time.Second
	// exitProbationPeriod replaces it after a fatal error of a database, which requires a new process.
	exitProbationPeriod = 15 * time.Second
	diskCheckInterval   = time.Second
	diskCheckBytes      = 4096
	diskCheckFileName   = "disk-check"
)

// metadataRole is a running metadata role.
type metadataRole struct {
	host       *consensus.Host
	control    *cluster.ControlServer
	shards     *metadata.Server
	controller *topology.Controller
	recovery   *recovery.Worker
}

// startMetadata runs the role on a goroutine of its own, so that a full or failing disk neither ends the process nor delays its other roles.
func (n *Node) startMetadata() error {
	if !n.config.hasRole(clusterpb.Role_ROLE_METADATA) {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	attempted, stopped := make(chan error), make(chan error, 1)
	startCtx, cancelStart := context.WithTimeout(ctx, metadataStartTimeout)
	defer cancelStart()
	go func() {
		stopped <- n.runMetadataRole(ctx, func(err error) {
			select {
			case attempted <- err:
			case <-startCtx.Done():
				n.runListener("metadata", func() error { return err })
			}
		})
	}()
	n.closers = append(n.closers, func() error {
		cancel()
		select {
		case err := <-stopped:
			return err
		case <-time.After(metadataStopTimeout):
			return fmt.Errorf("the metadata role did not stop within %v", metadataStopTimeout)
		}
	})
	select {
	case err := <-attempted:
		return err
	case <-startCtx.Done():
		return nil
	}
}

// runMetadataRole starts the role again after an error of the disk. After each attempt, report receives the error that must stop the node, or nil.
func (n *Node) runMetadataRole(ctx context.Context, report func(error)) error {
	disk, probationPeriod := n.newTimedFS("raft", &n.raftSyncs), minDiskProbationPeriod
	// The other roles continue for as long as a restart would not help.
	stopNode := func(cause error) {
		if n.waitForMetadataDisk(ctx, disk, exitProbationPeriod) {
			n.reportFailure(fmt.Errorf("the metadata disk works again, and its replicas require a restart of the process: %w", cause))
		}
	}
	// A read error after a disk failure may pass, and all replicas may share it. So the log is needed until the groups serve without it.
	requiresReadableLog := false
	for {
		role, err := n.openMetadataRole(disk, requiresReadableLog, stopNode)
		if err == nil {
			requiresReadableLog = true
			n.metadataRole.Store(role)
			report(nil)
			select {
			case <-ctx.Done():
			case <-role.host.WatchDiskFailure():
				// Meanwhile the role reports the failure in the cluster's status.
				n.waitForMetadataDisk(ctx, disk, probationPeriod)
				probationPeriod = min(2*probationPeriod, maxDiskProbationPeriod)
			}
			role.recovery.Close()
			role.controller.Close()
			role.shards.Close()
			role.control.Close()
			if err = role.host.Close(); ctx.Err() != nil {
				return err
			}
			n.logger.Warn("the metadata disk works again, and the replicas restart", "close_error", err)
			continue
		}
		if !consensus.IsDiskError(err) {
			report(err)
			return nil
		}
		n.logger.Error("the metadata role is not running; its start will be repeated", "error", err)
		report(nil)
		retryTimer := time.After(metadataRetryInterval)
		requiresReadableLog = n.metadataRole.Load() != nil && !n.canReadAllGroups(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-retryTimer:
		}
	}
}

// canReadAllGroups reports whether every group answers a linearizable read within metadataRetryInterval.
func (n *Node) canReadAllGroups(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, metadataRetryInterval)
	defer cancel()
	if _, err := n.Member.RefreshMap(ctx); err != nil {
		return false
	}
	_, _, err := n.records.GetUsage(ctx)
	return err == nil
}

// waitForMetadataDisk returns true once synced writes have succeeded throughout period, and false if ctx ends first.
func (n *Node) waitForMetadataDisk(ctx context.Context, disk vfs.FS, period time.Duration) bool {
	path := disk.PathJoin(n.getDataPath(consensusDirectoryName), diskCheckFileName)
	for lastFailureTime := time.Now(); wait.Sleep(ctx, diskCheckInterval) == nil; {
		if durable.ReplaceFile(disk, path, make([]byte, diskCheckBytes)) != nil || disk.Remove(path) != nil {
			lastFailureTime = time.Now()
		} else if time.Since(lastFailureTime) >= period {
			return true
		}
	}
	return false
}

// computeMetadataCacheBytes leaves most memory to the page cache, because the heap grows to three times the block cache.
func computeMetadataCacheBytes() uint64 {
	memoryBytes := getMemoryBytes()
	return min(max(memoryBytes/memoryPerCacheByte, minMetadataCacheBytes), maxMetadataCacheBytes, memoryBytes/minMemoryPerCacheByte)
}

// getMinLateTickCount is higher for a gateway, whose own clients wait for it whichever replicas lead. Nodes that share a process are late together.
func (c *Config) getMinLateTickCount() uint32 {
	switch {
	case !c.ownsProcess:
		return 0
	case c.hasRole(clusterpb.Role_ROLE_GATEWAY):
		return 32
	default:
		return 10
	}
}

func (n *Node) openMetadataRole(disk vfs.FS, requiresReadableLog bool, onFatalError func(error)) (role *metadataRole, err error) {
	role = &metadataRole{}
	role.host, err = consensus.OpenHost(consensus.Config{
		FS: disk, Directory: n.getDataPath(consensusDirectoryName), FollowsDiskFailure: requiresReadableLog,
		Transport: n.transport, DataSites: n.Member.GetDataSites, GetRouteHealth: n.Member.GetRouteHealth,
		Logger: n.logger, RequireMarks: true, OnFatalError: onFatalError,
		Budget: n.budget, StateHashInterval: n.config.StateHashInterval, MinLateTickCount: n.config.getMinLateTickCount(),
		CheckpointBytes: n.config.CheckpointBytes, RetainedLogBytes: n.config.RetainedLogBytes, PacedByteRate: n.config.PacedByteRate,
		CacheBytes: int64(cmp.Or(n.config.MetadataCacheBytes, computeMetadataCacheBytes())),
	})
	if err != nil {
		return nil, fmt.Errorf("open the Raft log: %w", err)
	}
	if role.control, err = cluster.NewControlServer(role.host, n.Member); err != nil {
		return nil, errors.Join(err, role.host.Close())
	}
	if role.shards, err = metadata.NewServer(role.host, n.records, service.CancelRestoredJob, n.logger); err != nil {
		role.control.Close()
		return nil, errors.Join(fmt.Errorf("start the metadata shards: %w", err), role.host.Close())
	}
	role.controller = topology.StartController(n.Objects, role.control.IsLeader, n.config.ReplicaRebuildDelay, n.logger)
	role.recovery = recovery.StartWorker(n.Objects, role.shards.IsLeader, n.config.Maintenance.RepairDelay, n.logger)
	return role, nil
}

// getGroupStatuses returns nil unless the metadata role is running.
func (n *Node) getGroupStatuses() map[consensus.GroupID]consensus.Status {
	if role := n.metadataRole.Load(); role != nil {
		return role.host.GetGroupStatuses()
	}
	return nil
}

func (n *Node) getLeaderTerm(shardID uint32) uint64 {
	if role := n.metadataRole.Load(); role != nil {
		return role.shards.GetLeaderTerm(shardID)
	}
	return 0
}
