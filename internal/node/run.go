package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/version"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	garbageCollectionPercent = 200
	// A scheduler holds about 300 MiB for a job of a million inputs, and has to stay below 1 GB.
	schedulerGarbageCollectionPercent = 100
	// A node's live heap is a few MiB and it allocates hundreds of MiB a second, which would
	// start a collection every few milliseconds. Padding raises the heap goal; its pages are never touched.
	storageHeapPaddingBytes = 16 << 20
	serverHeapPaddingBytes  = 32 << 20
	// smallMachineCores is the size up to which a thread in fdatasync idles a large share of the Go scheduler's
	// processors until the runtime takes it back. Such a machine gets a spare one for each log that it syncs.
	smallMachineCores = 8
	// joinWarningInterval separates the warnings of a node that has not joined.
	joinWarningInterval = 10 * time.Second
)

// Run runs a node as the main work of its process, until ctx ends, a listener or a database fails, or the cluster refuses the node.
func Run(ctx context.Context, config Config) error {
	defer runtime.KeepAlive(configureGarbageCollector(config))
	limitRuntimeMemory()
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU()) // The runtime's default observes a cgroup's quota.
	if os.Getenv("GOMAXPROCS") == "" && runtime.NumCPU() <= smallMachineCores {
		runtime.GOMAXPROCS(runtime.NumCPU() + config.countSyncingRoles())
	}
	config.ownsProcess, config.stopped = true, ctx.Done()
	if config.hasRole(clusterpb.Role_ROLE_GATEWAY) || config.hasRole(clusterpb.Role_ROLE_SCHEDULER) {
		wallclock.ExpectBounds(firstClockReadingTimeout)
	}
	n, err := Start(config)
	if errors.Is(err, errStoppedBeforeUpgrade) {
		return nil
	}
	if err != nil {
		return err
	}
	var roleNames []string
	for _, role := range config.Roles {
		roleNames = append(roleNames, clusterpb.FormatRole(role))
	}
	n.logger.Info("node started", "version", version.GetBuild().Version, "site", config.Site, "roles", roleNames, "address", n.transport.Self().Address)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.logJoinProgress(ctx)
	go n.watchOpenFiles(ctx)
	if config.hasOnlyRole(clusterpb.Role_ROLE_GATEWAY) && os.Getenv("GOMAXPROCS") == "" && coreCount > minProcessorCount {
		go adjustProcessorCount(ctx, coreCount)
	}
	// A storage node dates nothing that users see, and there are too many to ask the replicas.
	if slices.ContainsFunc(config.Roles, func(role clusterpb.Role) bool { return role != clusterpb.Role_ROLE_STORAGE }) {
		go maintenance.FollowClocks(ctx, n.Member, n.logger)
	}
	if config.hasRole(clusterpb.Role_ROLE_METADATA) && os.Getenv("GOGC") == "" {
		go limitHeapGrowth(ctx)
	}
	if config.hasRole(clusterpb.Role_ROLE_METADATA) || config.hasRole(clusterpb.Role_ROLE_GATEWAY) {
		go func() {
			if err := n.budget.WatchCPU(ctx, coreCount); err != nil {
				n.logger.Warn("the CPU load is unknown, so it counts as full, and jobs get only --min-job-cpu-percent", "error", err)
			}
		}()
	}
	refusal := make(chan error, 1)
	go func() { refusal <- n.Member.WaitRefused(ctx) }()
	select {
	case err = <-n.failure:
	case err = <-refusal:
		if err != nil {
			err = fmt.Errorf("the cluster refused this node: %w", err)
		}
	}
	n.logger.Info("node stopping")
	defer n.logger.Info("node stopped")
	return errors.Join(err, n.Close())
}

func (c *Config) hasOnlyRole(role clusterpb.Role) bool { return len(c.Roles) == 1 && c.hasRole(role) }

func (c *Config) countSyncingRoles() (count int) {
	for _, role := range []clusterpb.Role{clusterpb.Role_ROLE_METADATA, clusterpb.Role_ROLE_STORAGE} {
		if c.hasRole(role) {
			count++
		}
	}
	return count
}

// configureGarbageCollector returns the heap padding, which the caller keeps alive. GOGC overrides it.
func configureGarbageCollector(config Config) []byte {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	percent, paddingBytes := garbageCollectionPercent, serverHeapPaddingBytes
	if config.hasOnlyRole(clusterpb.Role_ROLE_SCHEDULER) {
		percent = schedulerGarbageCollectionPercent
	}
	if config.hasOnlyRole(clusterpb.Role_ROLE_STORAGE) {
		paddingBytes = storageHeapPaddingBytes
	}
	// The runtime clears, and so touches, an allocation that overlaps freed memory. Without a collection there is none.
	debug.SetGCPercent(-1)
	defer debug.SetGCPercent(percent)
	padding := make([]byte, paddingBytes)
	requestHugePages(config)
	return padding
}

func (n *Node) logJoinProgress(ctx context.Context) {
	for {
		waitCtx, cancel := context.WithTimeout(ctx, joinWarningInterval)
		err := n.Member.WaitRegistered(waitCtx)
		timedOut := errors.Is(waitCtx.Err(), context.DeadlineExceeded)
		cancel()
		if err == nil {
			n.logger.Info("node joined the cluster", "map_version", n.Member.GetMap().GetVersion())
		}
		if err == nil || !timedOut {
			return
		}
		n.logger.Warn("node has not joined the cluster yet", "error", err)
	}
}
