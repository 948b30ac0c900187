// Package simulation runs the soak's faults against a whole cluster inside one testing/synctest bubble.
//
// The nodes are unmodified. Their network and disks are in memory, a kill is a power loss, and time is
// simulated, so the checks of timing hold on any machine. A pause holds a node's traffic but does not stop
// its timers. Tasks run no program (tasks.go). The seed fixes the faults, but not the order of goroutines.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/soak"
)

const (
	clientSite   = "clients"
	readyTimeout = 2 * time.Minute
)

var dataSites = []string{devcluster.East, devcluster.West}

// machine is a node and, while it runs, its incarnation.
type machine struct {
	devcluster.NodeStatus
	role     clusterpb.Role
	node     *node.Node
	disk     *disk
	log      *os.File
	powerOff context.CancelFunc
	isPaused bool
}

// Layout is the variable part of a cluster.
type Layout struct {
	// HasSpares gives each data site a third metadata node and a third storage node.
	HasSpares  bool
	ShardCount uint32
	// RackCount spreads each site's storage nodes over that many racks.
	RackCount int
	// MaxSyncDelay bounds the duration of a sync, and MaxDelaySpike the further delay of one chunk in spikeInterval.
	MaxSyncDelay, MaxDelaySpike time.Duration
	// CheckpointBytes is the growth of a host's log at which it is truncated. A replica that lags by as much needs a snapshot.
	CheckpointBytes int64
	// PacedByteRate is that of consensus.Config.
	PacedByteRate int64
	// ExtraMetadataNodeCount is added to each data site and to the witness.
	ExtraMetadataNodeCount int
	// Configure, unless nil, may change a node's configuration before each start.
	Configure func(*node.Config)
}

func (l Layout) omitSpare(nodeCount int) int {
	if l.HasSpares {
		return nodeCount
	}
	return nodeCount - 1
}

// Cluster implements soak.Cluster. Only Dial is safe for concurrent use.
type Cluster struct {
	ctx       context.Context
	directory string
	layout    Layout
	config    *cluster.Config
	network   network
	images    imageStore
	machines  []*machine
	// InterruptionCount counts the calls that have killed, paused or cut something.
	InterruptionCount int
}

// NewCluster writes the configuration under directory. The clients' connections end with ctx.
func NewCluster(ctx context.Context, directory string, seed uint64, layout Layout) (_ *Cluster, err error) {
	c := &Cluster{ctx: ctx, directory: directory, layout: layout, images: imageStore{random: rand.New(rand.NewPCG(seed, 1))}}
	c.network.maxDelaySpike = layout.MaxDelaySpike
	for _, site := range dataSites {
		c.addMachines(site, clusterpb.Role_ROLE_METADATA, layout.omitSpare(3)+layout.ExtraMetadataNodeCount)
	}
	c.addMachines(devcluster.Witness, clusterpb.Role_ROLE_METADATA, 1+layout.ExtraMetadataNodeCount)
	var metadataNodes []cluster.MetadataNode
	for _, m := range c.machines {
		metadataNodes = append(metadataNodes, cluster.MetadataNode{Name: m.Name, Site: m.Site, Address: m.Address})
	}
	for _, site := range dataSites {
		c.addMachines(site, clusterpb.Role_ROLE_GATEWAY, 2)
		c.addMachines(site, clusterpb.Role_ROLE_SCHEDULER, 1)
	}
	if c.config, err = cluster.NewConfig(metadataNodes, devcluster.Witness, layout.ShardCount); err != nil {
		return nil, err
	}
	return c, node.WriteClusterFiles(c.getConfigDirectory(), c.config)
}

func (c *Cluster) getConfigDirectory() string { return filepath.Join(c.directory, "config") }

// addMachines adds those of the first count machines that do not exist.
func (c *Cluster) addMachines(site string, role clusterpb.Role, count int) {
	for number := 1; number <= count; number++ {
		name := clustertest.FormatNodeName(site, role, number)
		if len(c.selectMachines(name)) > 0 {
			continue
		}
		m := &machine{role: role, NodeStatus: devcluster.NodeStatus{
			Node:          devcluster.Node{Name: name, Site: site, Roles: []string{clusterpb.FormatRole(role)}, Address: name + ".invalid:1"},
			DataDirectory: filepath.Join(c.directory, name), Log: filepath.Join(c.directory, name+".log"),
		}}
		if role == clusterpb.Role_ROLE_GATEWAY {
			m.HTTPAddress = name + ".invalid:2"
		}
		if role == clusterpb.Role_ROLE_STORAGE && c.layout.RackCount > 0 {
			m.Rack = fmt.Sprintf("%s-rack-%d", site, 1+(number-1)%c.layout.RackCount)
		}
		c.machines = append(c.machines, m)
	}
}

func (c *Cluster) selectMachines(targets ...string) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !slices.Contains(targets, m.Name) && !slices.Contains(targets, m.Site) })
}

// Grow is soak.Config.StartCluster.
func (c *Cluster) Grow(ctx context.Context, storageNodeCount int) (soak.Cluster, error) {
	for _, site := range dataSites {
		c.addMachines(site, clusterpb.Role_ROLE_STORAGE, c.layout.omitSpare(storageNodeCount))
	}
	return c, errors.Join(c.Start(ctx, devcluster.East, devcluster.West, devcluster.Witness), c.WaitUntilReady(ctx))
}

// Dial opens a client's connection.
func (c *Cluster) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return c.network.dial(ctx, &host{ctx: c.ctx, Endpoint: link.Endpoint{Node: clientSite, Site: clientSite}}, address)
}

// GetStatus returns the administrator's key, the endpoints and the nodes.
func (c *Cluster) GetStatus() (*devcluster.Status, error) {
	status := &devcluster.Status{AccessKey: c.config.Administrator.AccessKey, SecretKey: c.config.Administrator.SecretKey, Endpoints: map[string][]string{}}
	for _, m := range c.machines {
		if status.Nodes = append(status.Nodes, m.NodeStatus); m.HTTPAddress != "" {
			status.Endpoints[m.Site] = append(status.Endpoints[m.Site], "http://"+m.HTTPAddress)
		}
	}
	return status, nil
}

// WaitUntilReady waits until every gateway can serve reads and writes, and sees every node.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return history.RetryUntilSuccess(ctx, func() error {
		for _, gateway := range c.machines {
			if gateway.HTTPAddress == "" {
				continue
			}
			if err := gateway.node.CheckReady(ctx); err != nil {
				return fmt.Errorf("%s is not ready: %w", gateway.Name, err)
			}
			for _, m := range c.machines {
				if !gateway.node.Member.IsLive(rpc.ComputeNodeID(m.Name)) {
					return fmt.Errorf("%s does not see %s as live", gateway.Name, m.Name)
				}
			}
		}
		return nil
	})
}

// Start starts the stopped nodes among targets.
func (c *Cluster) Start(_ context.Context, targets ...string) (err error) {
	for _, m := range c.selectMachines(targets...) {
		if m.node == nil {
			err = errors.Join(err, c.startMachine(m))
		}
	}
	return err
}

func (c *Cluster) startMachine(m *machine) (err error) {
	if m.disk, err = c.images.loadDisk(m.DataDirectory); err != nil {
		return err
	}
	m.disk.maxSyncDelay = c.layout.MaxSyncDelay
	if m.log, err = os.OpenFile(m.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600); err != nil {
		return err
	}
	self := &host{Endpoint: link.Endpoint{Node: m.Name, Site: m.Site}, isControlPlane: m.role != clusterpb.Role_ROLE_STORAGE}
	self.ctx, m.powerOff = context.WithCancel(c.ctx)
	config := node.Config{
		ConfigDirectory: c.getConfigDirectory(), Name: m.Name, Site: m.Site, Roles: []clusterpb.Role{m.role}, DataDirectory: m.DataDirectory,
		Rack: m.Rack, FS: m.disk, Listener: c.network.listen(self, m.Address), HTTPPlaintext: true, MetadataCacheBytes: 32 << 20,
		Dial: func(ctx context.Context, peer rpc.Peer) (net.Conn, error) {
			return c.network.dial(ctx, self, peer.Address)
		},
		// As in the soak, repair, replica moves and scrubbing race with the nodes that return.
		Maintenance: maintenance.Config{RepairDelay: 2 * time.Second, ScrubInterval: 30 * time.Second}, ReplicaRebuildDelay: 3 * time.Second,
		Logger: slog.New(slog.NewTextHandler(m.log, nil)), TaskSimulator: simulateTask, StateHashInterval: 10 * time.Second,
		CheckpointBytes: c.layout.CheckpointBytes, RetainedLogBytes: c.layout.CheckpointBytes, PacedByteRate: c.layout.PacedByteRate,
	}
	if m.HTTPAddress != "" {
		config.HTTPListener = c.network.listen(self, m.HTTPAddress)
	}
	if c.layout.Configure != nil {
		c.layout.Configure(&config)
	}
	// The node's goroutines inherit the label, so a profile can be split by role.
	pprof.Do(c.ctx, pprof.Labels("role", m.Roles[0]), func(context.Context) { m.node, err = node.Start(config) })
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	return nil
}

// Kill cuts the power of targets at one instant.
func (c *Cluster) Kill(_ context.Context, targets ...string) (err error) {
	running := slices.DeleteFunc(c.selectMachines(targets...), func(m *machine) bool { return m.node == nil })
	c.InterruptionCount += min(len(running), 1)
	for _, m := range running {
		m.powerOff()
	}
	for _, m := range running {
		err = errors.Join(err, c.images.saveImage(m.DataDirectory, c.images.takeImage(m.disk)))
	}
	for _, m := range running {
		_ = m.node.Close() // It acts on a disk and a network that no longer count.
		err = errors.Join(err, m.log.Close())
		m.node = nil
	}
	return errors.Join(err, c.Resume(targets...))
}

// Stop stops targets gracefully.
func (c *Cluster) Stop(ctx context.Context, targets ...string) (err error) {
	for _, m := range c.selectMachines(targets...) {
		if m.node != nil {
			err = errors.Join(err, m.node.Close())
		}
	}
	return errors.Join(err, c.Kill(ctx, targets...))
}

// Down stops all nodes.
func (c *Cluster) Down(ctx context.Context) error {
	return errors.Join(c.Heal(ctx), c.Kill(ctx, devcluster.East, devcluster.West, devcluster.Witness))
}

// Pause holds all traffic from and to targets.
func (c *Cluster) Pause(targets ...string) error {
	c.InterruptionCount++
	c.setPaused(targets, true)
	return nil
}

// DelaySyncs implements soak.SyncDelayer.
func (c *Cluster) DelaySyncs(name string, delay time.Duration) {
	for _, m := range c.selectMachines(name) {
		m.disk.extraSyncDelay.Store(int64(delay))
	}
}

// GetDisk implements soak.DiskProvider.
func (c *Cluster) GetDisk(name string) vfs.FS { return c.selectMachines(name)[0].disk }

// Resume delivers what Pause has held.
func (c *Cluster) Resume(targets ...string) error { c.setPaused(targets, false); return nil }

func (c *Cluster) setPaused(targets []string, isPaused bool) {
	for _, m := range c.selectMachines(targets...) {
		m.isPaused = isPaused && m.node != nil
	}
	var cuts []link.Direction
	for _, m := range c.machines {
		for _, site := range append([]string{clientSite, devcluster.Witness}, dataSites...) {
			if m.isPaused {
				cuts = append(cuts, link.ParseDirections(m.Name+":"+site)...)
			}
		}
	}
	c.network.pauses.SetCuts(cuts...)
}

// Partition replaces the cut links.
func (c *Cluster) Partition(_ context.Context, links ...string) error {
	var cuts []link.Direction
	for _, name := range links {
		cuts = append(cuts, link.ParseDirections(name)...)
	}
	c.InterruptionCount += min(len(cuts), 1)
	c.network.links.SetCuts(cuts...)
	c.network.links.SetBandwidth(0)
	return nil
}

// LimitBandwidth limits each direction between two sites, until Heal.
func (c *Cluster) LimitBandwidth(_ context.Context, bytesPerSecond int) error {
	c.InterruptionCount++
	c.network.links.SetBandwidth(bytesPerSecond)
	return nil
}

// Heal restores all links.
func (c *Cluster) Heal(ctx context.Context) error { return c.Partition(ctx) }
