package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
)

const (
	// metadataStartTimeout is how long the other roles wait for the metadata role, which then starts in the background.
	metadataStartTimeout  = 3 * time.Second
	metadataRetryInterval = 5 * time.Second
	// The default cache is a share of the machine's memory, within bounds. See journal/scale.md.
	memoryPerCacheByte    = 12
	minMetadataCacheBytes = 512 << 20
	maxMetadataCacheBytes = 3 << 30
	// metadataStopTimeout bounds a shutdown's wait for a full or failed disk. The log makes the final flush optional.
	metadataStopTimeout = 8 * time.Second
)

// metadataRole is a running metadata role.
type metadataRole struct {
	host       *consensus.Host
	control    *cluster.ControlServer
	shards     *metadata.Server
	controller *topology.Controller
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

// runMetadataRole repeats the start after an error of the disk. After each attempt, report receives the error that must stop the node, or nil.
func (n *Node) runMetadataRole(ctx context.Context, report func(error)) error {
	disk := n.newTimedFS("raft")
	for {
		role, err := n.openMetadataRole(disk)
		if err == nil {
			n.metadataRole.Store(role)
			report(nil)
			<-ctx.Done()
			role.controller.Close()
			role.shards.Close()
			role.control.Close()
			return role.host.Close()
		}
		if _, isDiskError := errors.AsType[syscall.Errno](err); !isDiskError || errors.Is(err, fs.ErrPermission) {
			report(err)
			return nil
		}
		n.logger.Error("the metadata role is not running; its start will be repeated", "error", err)
		report(nil)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(metadataRetryInterval):
		}
	}
}

// computeMetadataCacheBytes leaves most memory to the page cache, because the heap grows to three times the block cache.
func computeMetadataCacheBytes() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for a bad pointer.
	return min(max(system.Totalram*uint64(system.Unit)/memoryPerCacheByte, minMetadataCacheBytes), maxMetadataCacheBytes)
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

func (n *Node) openMetadataRole(disk vfs.FS) (role *metadataRole, err error) {
	role = &metadataRole{}
	role.host, err = consensus.OpenHost(consensus.Config{
		FS: disk, Directory: n.getDataPath(consensusDirectoryName),
		Transport: n.transport, DataSites: n.Member.GetDataSites, Logger: n.logger, RequireMarks: true,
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
	if role.shards, err = metadata.NewServer(role.host, n.records, job.CancelOverwritingJob, n.logger); err != nil {
		role.control.Close()
		return nil, errors.Join(fmt.Errorf("start the metadata shards: %w", err), role.host.Close())
	}
	role.controller = topology.StartController(n.Objects, role.control.IsLeader, n.config.ReplicaRebuildDelay, n.logger)
	return role, nil
}

// getGroupStatuses returns nil unless the metadata role is running.
func (n *Node) getGroupStatuses() map[consensus.GroupID]consensus.Status {
	if role := n.metadataRole.Load(); role != nil {
		return role.host.GetGroupStatuses()
	}
	return nil
}

func (n *Node) isShardLeader(shardID uint32) bool {
	role := n.metadataRole.Load()
	return role != nil && role.shards.IsLeader(shardID)
}
