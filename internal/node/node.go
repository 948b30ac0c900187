// Package node builds a node's roles from its configuration. It is the only wiring.
//
// Components stop in the reverse order of their start. The RPC listener accepts
// connections, and heartbeats begin, only after every handler is registered.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/job/agent"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/scheduler"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/version"
)

// Node is a running node. A field is nil unless one of the node's roles needs it.
type Node struct {
	Member      *cluster.Member
	Objects     *object.Service
	Jobs        *service.Service
	Store       *blob.Store
	Maintenance *maintenance.Service
	// Sandboxes is nil on a storage node that runs no task.
	Sandboxes *sandbox.Manager

	config        Config
	logger        *slog.Logger
	budget        *credit.Budget
	clusterConfig *cluster.Config
	certificates  []*pki.Source
	transport     *rpc.Transport
	// records is the one client of all roles: the shards expire every writer but the one that the node reports.
	records       *metadata.Client
	taskResources agent.Resources
	registry      *prometheus.Registry
	metadataRole  atomic.Pointer[metadataRole]
	taskAgent     atomic.Pointer[agent.Agent]
	jobScheduler  *scheduler.Scheduler
	countUploads  func() int
	// stopTaskRetries is nil unless the set-up of tasks failed at the start.
	stopTaskRetries      func()
	garbageBacklog       backlogCache
	raftSyncs, blobSyncs cluster.SyncWindow
	// isStopping is set when Close begins.
	isStopping atomic.Bool

	// failure receives the first error that ends the node.
	failure   chan error
	closers   []func() error
	closeOnce sync.Once
}

// Start starts the node's roles and returns without waiting for other nodes, except under Run after an upgrade.
// It changes no process-wide setting.
func Start(config Config) (*Node, error) {
	n := &Node{config: config, logger: config.Logger, budget: credit.NewBudget(config.MinJobCPUPercent), failure: make(chan error, 1), registry: prometheus.NewRegistry()}
	if n.logger == nil {
		n.logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", config.Name)
	}
	steps := []func() error{
		n.openDataDirectory, n.checkAdvertiseAddress, n.openListeners, n.openStore, n.openSandboxes, n.createMember,
		n.createObjectService, n.startMetadata, n.startStorage, n.startMaintenance,
		n.startScheduler, n.joinCluster, n.startGateway, n.startProfiler, n.startMetrics, n.startTaskRetries,
		n.startVersionActivation,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	return n, nil
}

// GetBudget returns the node's credit. Only Run measures the CPU for it.
func (n *Node) GetBudget() *credit.Budget { return n.budget }

// Close stops the node gracefully. It is idempotent.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		n.isStopping.Store(true)
		if n.stopTaskRetries != nil {
			n.stopTaskRetries()
		}
		for _, closer := range slices.Backward(n.closers) {
			err = errors.Join(err, closer())
		}
	})
	return err
}

func (n *Node) addCloser(closer func()) {
	n.closers = append(n.closers, func() error { closer(); return nil })
}

// addTaskCloser adds a closer that waits for the processes of tasks. The next start removes what they leave.
func (n *Node) addTaskCloser(closer func()) {
	n.addCloser(func() {
		var timeout <-chan time.Time
		if n.config.TaskStopTimeout > 0 {
			timeout = time.After(n.config.TaskStopTimeout)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			closer()
		}()
		select {
		case <-done:
		case <-timeout:
			n.logger.Warn("killed tasks have not exited, and the node stops without them", "timeout", n.config.TaskStopTimeout)
		}
	})
}

func (n *Node) getDataPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }

func (n *Node) openDataDirectory() (err error) {
	if n.clusterConfig, err = cluster.LoadConfig(n.config.ConfigDirectory); err != nil {
		return fmt.Errorf("read the cluster configuration: %w", err)
	}
	if n.config.DataDirectory == "" {
		return errors.New("the data directory is not set")
	}
	if n.config.DataDirectory, err = filepath.Abs(n.config.DataDirectory); err != nil {
		return err
	}
	if err := n.clusterConfig.ValidateIdentity(n.config.Name, n.config.Site, n.config.Roles); err != nil {
		return err
	}
	lock, err := lockDataDirectory(n.config.DataDirectory)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, func() error { return unlockDataDirectory(lock) })
	if err := n.waitForUpgradeQuorum(); err != nil {
		return err
	}
	return n.activateVersion(format.OldestActive)
}

func (n *Node) createTransport(certificates *pki.Source, address string) (*rpc.Transport, error) {
	dial, err := n.config.buildDialer()
	if err != nil {
		return nil, err
	}
	self := rpc.Peer{ID: rpc.ComputeNodeID(n.config.Name), Name: n.config.Name, Site: n.config.Site, Address: address}
	return rpc.NewTransport(rpc.Config{Self: self, GetTLS: certificates.GetConfig, Dial: dial, Logger: n.logger, UsesRawTCP: n.config.usesRawTCP()}), nil
}

// checkAdvertiseAddress refuses to start while another process of this name answers at the node's own address.
// It precedes the listener, so that an address which leads to this machine fails at once.
func (n *Node) checkAdvertiseAddress() error {
	address := n.config.resolveAdvertiseAddress(n.clusterConfig, n.config.ListenAddress)
	if address == n.config.ListenAddress || n.config.Listener != nil {
		return nil
	}
	certificates, _, err := n.openCredentials()
	if err != nil {
		return err
	}
	transport, err := n.createTransport(certificates, address)
	if err != nil {
		return err
	}
	defer transport.Close()
	return cluster.CheckNameUnused(transport, address)
}

func (n *Node) createMember() error {
	certificates, keyring, err := n.openCredentials()
	if err != nil {
		return err
	}
	n.certificates = append(n.certificates, certificates)
	address := n.config.resolveAdvertiseAddress(n.clusterConfig, n.config.Listener.Addr().String())
	if n.transport, err = n.createTransport(certificates, address); err != nil {
		return err
	}
	n.addCloser(n.transport.Close)
	n.Member, err = cluster.NewMember(cluster.MemberConfig{
		Cluster: n.clusterConfig, Transport: n.transport, Address: address, Roles: n.config.Roles, Logger: n.logger,
		TopologyPath: n.getDataPath(topologyFileName), KnownMapPath: n.getDataPath(knownMapFileName),
		Seeds: n.config.Seeds, Keyring: keyring, Version: version.GetBuild().Version, Rack: n.config.Rack,
		AuditStartUnixMs: n.loadAuditStartTime(),
		TaskMillicores:   n.taskResources.Millicores, TaskMemoryBytes: n.taskResources.MemoryBytes, TaskDiskBytes: n.taskResources.DiskBytes,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.Member.Close)
	n.records = metadata.NewClient(n.Member, n.logger)
	n.addCloser(n.records.Close)
	return nil
}

func (n *Node) createObjectService() error {
	n.Objects = object.NewService(n.Member, n.records, blob.NewClient(n.transport), n.logger)
	n.Objects.TemporaryDirectory = n.config.DataDirectory
	n.addCloser(n.Objects.StartUsagePolling())
	return nil
}

func (n *Node) startMaintenance() error {
	var getLeaderTerm func(uint32) uint64
	if n.config.hasRole(clusterpb.Role_ROLE_METADATA) {
		getLeaderTerm = n.getLeaderTerm
	}
	config := n.config.Maintenance
	config.FS, config.Directory = cmp.Or(n.config.FS, vfs.Default), n.config.DataDirectory
	config.NodesPerMachine = n.config.NodesPerMachine
	config.ConfirmsWrites = n.config.hasRole(clusterpb.Role_ROLE_GATEWAY) || n.config.hasRole(clusterpb.Role_ROLE_SCHEDULER)
	n.Maintenance = maintenance.Start(config, n.Objects, getLeaderTerm, n.Store, n.logger)
	n.addCloser(n.Maintenance.Close)
	return nil
}

func (n *Node) startScheduler() error {
	if !n.config.hasRole(clusterpb.Role_ROLE_SCHEDULER) {
		return nil
	}
	jobScheduler, err := scheduler.New(n.Objects, n.logger)
	if err != nil {
		return fmt.Errorf("start the scheduler: %w", err)
	}
	n.jobScheduler = jobScheduler
	n.addCloser(jobScheduler.Close)
	return nil
}

func (n *Node) joinCluster() error {
	monitor.ServeCounters(n.transport, n.getAppliedIndexes)
	n.runListener("RPC", func() error { return n.transport.Serve(n.config.Listener) })
	n.Member.AddStatusSource(n.fillLatencies)
	n.Member.Start()
	n.addCloser(n.waitForUploads)
	n.addCloser(n.Member.Leave)
	return nil
}
