// Package clustertest runs a cluster's members and Raft hosts inside one test process,
// over rpctest's emulated links and in-memory disks.
//
// The metadata nodes are east-metadata-1 and -2, west-metadata-1 and -2, and witness-metadata-1.
// Other nodes are named likewise, such as east-storage-1 and west-gateway-1.
package clustertest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

// A new cluster has the newest format, and no node activates it for these members.
func init() { format.Activate(format.Current) }

// Site names.
const (
	East    = "east"
	West    = "west"
	Witness = "witness"
)

// Timeout bounds every wait of a fixture.
const Timeout = 60 * time.Second

// NewLogger returns a node's logger. It writes to stderr if MOBULA_TEST_LOG is set, and otherwise discards.
func NewLogger(nodeName string) *slog.Logger {
	if os.Getenv("MOBULA_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", nodeName)
}

// FormatNodeName returns the name of a site's node with this role and 1-based number.
func FormatNodeName(site string, role clusterpb.Role, number int) string {
	return fmt.Sprintf("%s-%s-%d", site, clusterpb.FormatRole(role), number)
}

// NewConfig returns the configuration of five metadata nodes. getAddress returns a node's address.
// Each of extraSites adds a metadata node to that site.
func NewConfig(t testing.TB, shardCount uint32, getAddress func(name string) string, extraSites ...string) *cluster.Config {
	var nodes []cluster.MetadataNode
	nodeCounts := map[string]int{}
	for _, site := range append([]string{East, East, West, West, Witness}, extraSites...) {
		nodeCounts[site]++
		name := FormatNodeName(site, clusterpb.Role_ROLE_METADATA, nodeCounts[site])
		nodes = append(nodes, cluster.MetadataNode{Name: name, Site: site, Address: getAddress(name)})
	}
	config, err := cluster.NewConfig(nodes, Witness, shardCount)
	require.NoError(t, err)
	return config
}

// formatAddress returns an address that survives restarts. It is never dialed: rpctest finds peers by name.
func formatAddress(name string) string { return name + ".invalid:1" }

// Options configure a Cluster.
type Options struct {
	// ShardCount is 2 by default.
	ShardCount uint32
	// The counts of nodes in each data site besides the metadata nodes.
	StorageNodesPerSite, GatewaysPerSite int
	// TaskMillicores, if set, is what each storage node offers tasks. It also makes the east's gateways schedulers.
	TaskMillicores uint64
	// IsLightweight is for benchmarks with hundreds of nodes. They open connections only
	// when they need them, and a killed node keeps its unsynced writes, which saves a copy at each sync.
	IsLightweight bool
	// RoundTrip is the delay between sites.
	RoundTrip time.Duration
	// StateHashInterval is as in consensus.Config.
	StateHashInterval time.Duration
	// Setup runs at each start of each node, before its member starts. It adds the servers under test.
	Setup func(node *Node)
}

// Cluster is a running cluster. It stops when the test ends.
type Cluster struct {
	Network *rpctest.Network
	Config  *cluster.Config

	t       testing.TB
	options Options
	mutex   sync.Mutex
	nodes   []*Node
}

// Node is one run of a node. A restart creates a new Node.
type Node struct {
	ID         rpc.NodeID
	Name, Site string
	Roles      []clusterpb.Role
	// FS is the node's disk. The Host uses its directory "consensus".
	FS        *vfs.MemFS
	Logger    *slog.Logger
	Transport *rpc.Transport
	Member    *cluster.Member
	// Host is nil without the metadata role.
	Host *consensus.Host

	cleanups []func()
	// diskAfterStop is nil while the node runs.
	diskAfterStop *vfs.MemFS
}

// HasRole reports whether the node has role.
func (n *Node) HasRole(role clusterpb.Role) bool { return slices.Contains(n.Roles, role) }

// AddCleanup registers a function that runs when the node stops, in reverse order of registration.
func (n *Node) AddCleanup(cleanup func()) { n.cleanups = append(n.cleanups, cleanup) }

// New starts a cluster and waits until every node sees every node as live.
func New(t testing.TB, options Options) *Cluster {
	if options.ShardCount == 0 {
		options.ShardCount = 2
	}
	c := &Cluster{Network: rpctest.NewNetwork(t), Config: NewConfig(t, options.ShardCount, formatAddress), t: t, options: options}
	c.Network.SetRoundTrip(options.RoundTrip)
	t.Cleanup(func() {
		for _, node := range c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
			c.KillNode(node.Name)
		}
	})
	for _, node := range c.Config.MetadataNodes {
		c.AddNode(node.Name, node.Site, clusterpb.Role_ROLE_METADATA)
	}
	for _, site := range c.Config.DataSites {
		addNodes := func(role clusterpb.Role, count int) {
			for index := range count {
				c.AddNode(FormatNodeName(site, role, index+1), site, role)
			}
		}
		addNodes(clusterpb.Role_ROLE_STORAGE, options.StorageNodesPerSite)
		addNodes(clusterpb.Role_ROLE_GATEWAY, options.GatewaysPerSite)
	}
	c.WaitReady()
	return c
}

// AddNode starts a node with an empty disk and returns without waiting for it to join.
func (c *Cluster) AddNode(name, site string, roles ...clusterpb.Role) *Node {
	if c.options.IsLightweight {
		return c.startNode(name, site, roles, vfs.NewMem())
	}
	return c.startNode(name, site, roles, vfs.NewCrashableMem())
}

func (c *Cluster) startNode(name, site string, roles []clusterpb.Role, disk *vfs.MemFS) *Node {
	addTransport := c.Network.AddStorageNode
	if cluster.IsControlPlane(roles) {
		addTransport = c.Network.AddNode
	}
	// The node's goroutines inherit the label, so a profile can be split by role.
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("role", clusterpb.FormatRole(roles[0]))))
	defer pprof.SetGoroutineLabels(context.Background())
	node := &Node{
		ID: rpc.ComputeNodeID(name), Name: name, Site: site, Roles: roles,
		FS: disk, Logger: NewLogger(name), Transport: addTransport(name, site),
	}
	config := cluster.MemberConfig{Cluster: c.Config, Transport: node.Transport, Address: formatAddress(name), Roles: roles, Logger: node.Logger, Keyring: c.Network.Keyring}
	if config.DisableWarming = c.options.IsLightweight; node.HasRole(clusterpb.Role_ROLE_STORAGE) {
		config.TaskMillicores = c.options.TaskMillicores
	} else if c.options.TaskMillicores > 0 && site == East && node.HasRole(clusterpb.Role_ROLE_GATEWAY) {
		config.Roles = append(slices.Clip(roles), clusterpb.Role_ROLE_SCHEDULER)
	}
	var err error
	node.Member, err = cluster.NewMember(config)
	require.NoError(c.t, err)
	node.AddCleanup(node.Member.Close)
	if node.HasRole(clusterpb.Role_ROLE_METADATA) {
		node.Host, err = consensus.OpenHost(consensus.Config{
			FS: disk, Directory: "consensus", Transport: node.Transport, DataSites: node.Member.GetDataSites, Logger: node.Logger,
			StateHashInterval: c.options.StateHashInterval,
		})
		require.NoError(c.t, err)
		node.AddCleanup(func() { require.NoError(c.t, node.Host.Close()) })
		server, err := cluster.NewControlServer(node.Host, node.Member)
		require.NoError(c.t, err)
		node.AddCleanup(server.Close)
	}
	if c.options.Setup != nil {
		c.options.Setup(node)
	}
	node.Member.Start()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findNode(name); index >= 0 {
		c.nodes[index] = node
	} else {
		c.nodes = append(c.nodes, node)
	}
	return node
}

func (c *Cluster) findNode(name string) int {
	return slices.IndexFunc(c.nodes, func(node *Node) bool { return node.Name == name })
}

// GetNode returns the latest run of a node.
func (c *Cluster) GetNode(name string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findNode(name)
	require.GreaterOrEqual(c.t, index, 0, "node %q does not exist", name)
	return c.nodes[index]
}

// ListNodes returns the running nodes with role, in order of creation. ROLE_UNSPECIFIED lists all.
func (c *Cluster) ListNodes(role clusterpb.Role) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool {
		return node.diskAfterStop != nil || (role != clusterpb.Role_ROLE_UNSPECIFIED && !node.HasRole(role))
	})
}

// KillNode stops a node as a power loss does: its unsynced writes are lost. It does nothing to a stopped node.
func (c *Cluster) KillNode(name string) {
	node := c.GetNode(name)
	node.Transport.Close()
	c.mutex.Lock()
	cleanups := node.cleanups
	if node.diskAfterStop == nil {
		if node.cleanups, node.diskAfterStop = nil, node.FS; !c.options.IsLightweight {
			node.diskAfterStop = node.FS.CrashClone(vfs.CrashCloneCfg{})
		}
	}
	c.mutex.Unlock()
	for _, cleanup := range slices.Backward(cleanups) {
		cleanup()
	}
}

// RestartNode kills a node, if it runs, and starts it on its disk. It does not wait for the node to join.
func (c *Cluster) RestartNode(name string) *Node {
	c.KillNode(name)
	return c.RestartNodeWithDisk(name, c.GetNode(name).diskAfterStop)
}

// RestartNodeWithDisk is RestartNode on another disk, such as vfs.NewCrashableMem() or an earlier CrashClone.
func (c *Cluster) RestartNodeWithDisk(name string, disk *vfs.MemFS) *Node {
	c.KillNode(name)
	node := c.GetNode(name)
	return c.startNode(name, node.Site, node.Roles, disk)
}

// WaitReady waits until every running node is registered and sees every running node as live.
func (c *Cluster) WaitReady() {
	var members []*cluster.Member
	for _, node := range c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		members = append(members, node.Member)
	}
	WaitLive(c.t, members)
}

// WaitLive waits until each of members is registered and sees all of them as live.
func WaitLive(t testing.TB, members []*cluster.Member) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for _, member := range members {
		require.NoError(t, member.WaitRegistered(ctx))
	}
	for _, observer := range members {
		for _, member := range members {
			peer := member.GetTransport().Self()
			isLive := func() bool {
				return observer.IsLive(peer.ID) && observer.GetNodeStatus(peer.ID).GetIncarnation() == member.GetIncarnation() &&
					observer.GetMap().GetNode(peer.ID) != nil
			}
			require.True(t, observer.WaitUntil(ctx, isLive), "%s does not see %s as live", observer.GetTransport().Self().Name, peer.Name)
		}
	}
}
