// Package nodetest runs a whole cluster inside one test process, with real
// directories, loopback connections and emulated links between the sites.
//
// The nodes are named as in package clustertest. Each data site has two
// metadata nodes, the storage nodes, and one gateway, such as east-gateway-1,
// which is also a scheduler if Options.Jobs is set.
package nodetest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/rpc"
)

const readinessPollInterval = 50 * time.Millisecond

// Options configure a Cluster.
type Options struct {
	// ShardCount and StorageNodesPerSite are 2 by default.
	ShardCount          uint32
	StorageNodesPerSite int
	// Each of ExtraMetadataSites adds a metadata node to that site.
	ExtraMetadataSites []string
	// StartsNoNode leaves the first start of each node to StartNode.
	StartsNoNode bool
	// RoundTrip is the delay between sites.
	RoundTrip time.Duration
	// Jobs starts schedulers and sandboxes. The package's TestMain must call sandbox.RunChildIfRequested first.
	Jobs bool
	// Configure may change each node's configuration before its first start.
	Configure func(config *node.Config)
}

// Cluster is a running cluster. It stops when the test ends.
type Cluster struct {
	// EastURL and WestURL are the gateways' endpoints. They survive restarts.
	EastURL, WestURL string
	// AccessKey and SecretKey belong to the administrator, whose ID is cluster.AdministratorID.
	AccessKey, SecretKey string
	// Links cuts directions between sites or nodes.
	Links link.Emulator

	t       testing.TB
	ctx     context.Context
	mutex   sync.Mutex
	configs map[string]node.Config
	nodes   map[string]*node.Node
}

// New starts a cluster and waits until it is ready.
func New(t testing.TB, options Options) *Cluster {
	if options.ShardCount == 0 {
		options.ShardCount = 2
	}
	if options.StorageNodesPerSite == 0 {
		options.StorageNodesPerSite = 2
	}
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{t: t, ctx: ctx, configs: map[string]node.Config{}, nodes: map[string]*node.Node{}}
	c.Links.SetRoundTrip(options.RoundTrip)
	t.Cleanup(func() {
		cancel()
		var stops sync.WaitGroup
		for name := range c.configs {
			stops.Go(func() { c.StopNode(name) })
		}
		stops.Wait()
	})

	// On 127.0.0.1, an outgoing connection of any process could take the port of a stopped node.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	listeners := map[string]net.Listener{}
	openListener := func(name string) string {
		if listeners[name] == nil {
			listener, err := net.Listen("tcp", host+":0")
			require.NoError(t, err)
			listeners[name] = listener
		}
		return listeners[name].Addr().String()
	}
	clusterConfig, configDirectory := clustertest.NewConfig(t, options.ShardCount, openListener, options.ExtraMetadataSites...), filepath.Join(directory, "config")
	require.NoError(t, node.WriteClusterFiles(configDirectory, clusterConfig))
	c.AccessKey, c.SecretKey = clusterConfig.Administrator.AccessKey, clusterConfig.Administrator.SecretKey

	addNode := func(name, site string, roles ...clusterpb.Role) {
		config := node.Config{
			ConfigDirectory: configDirectory, Name: name, Site: site, Roles: roles, DataDirectory: filepath.Join(directory, name),
			ListenAddress: openListener(name), DisableTasks: !options.Jobs, Logger: clustertest.NewLogger(name),
			Dial: func(ctx context.Context, peer rpc.Peer) (net.Conn, error) {
				return c.dialPeer(ctx, link.Endpoint{Node: name, Site: site}, peer)
			},
		}
		if slices.Contains(roles, clusterpb.Role_ROLE_GATEWAY) {
			config.HTTPListenAddress = openListener(name + "/http")
		}
		if options.Configure != nil {
			options.Configure(&config)
		}
		c.configs[name] = config
		if !options.StartsNoNode {
			config.Listener, config.HTTPListener = listeners[name], listeners[name+"/http"]
			c.startNode(config)
		}
	}
	for _, metadataNode := range clusterConfig.MetadataNodes {
		addNode(metadataNode.Name, metadataNode.Site, clusterpb.Role_ROLE_METADATA)
	}
	gatewayRoles := []clusterpb.Role{clusterpb.Role_ROLE_GATEWAY}
	if options.Jobs {
		gatewayRoles = append(gatewayRoles, clusterpb.Role_ROLE_SCHEDULER)
	}
	for _, site := range clusterConfig.DataSites {
		for index := range options.StorageNodesPerSite {
			addNode(clustertest.FormatNodeName(site, clusterpb.Role_ROLE_STORAGE, index+1), site, clusterpb.Role_ROLE_STORAGE)
		}
		addNode(formatGatewayName(site), site, gatewayRoles...)
	}
	c.EastURL = "http://" + c.configs[formatGatewayName(clustertest.East)].HTTPListenAddress
	c.WestURL = "http://" + c.configs[formatGatewayName(clustertest.West)].HTTPListenAddress
	if options.StartsNoNode {
		for _, listener := range listeners {
			require.NoError(t, listener.Close())
		}
		return c
	}
	c.WaitReady()
	clustertest.UseHostImage(t, c.GetGateway(clustertest.East).Member)
	return c
}

func formatGatewayName(site string) string {
	return clustertest.FormatNodeName(site, clusterpb.Role_ROLE_GATEWAY, 1)
}

func (c *Cluster) dialPeer(ctx context.Context, from link.Endpoint, peer rpc.Peer) (net.Conn, error) {
	to := link.Endpoint{Node: peer.Name, Site: peer.Site}
	server, err := c.Links.Dial(ctx, from, to, peer.Address)
	if err != nil {
		return nil, err
	}
	clientEnd, relayEnd := net.Pipe()
	go c.Links.Relay(c.ctx, relayEnd, server, from, to)
	return clientEnd, nil
}

func (c *Cluster) startNode(config node.Config) {
	started, err := node.Start(config)
	require.NoError(c.t, err, "start %s", config.Name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[config.Name] = started
}

// GetNode returns a running node, or nil.
func (c *Cluster) GetNode(name string) *node.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[name]
}

// GetGateway returns a site's gateway, whose Member, Objects and Jobs tests may call.
func (c *Cluster) GetGateway(site string) *node.Node { return c.GetNode(formatGatewayName(site)) }

// ListNodeNames returns the sorted names of all nodes, running or not.
func (c *Cluster) ListNodeNames() []string { return slices.Sorted(maps.Keys(c.configs)) }

// GetConfig returns the configuration with which StartNode starts a node.
func (c *Cluster) GetConfig(name string) node.Config { return c.configs[name] }

// StopNode stops a node gracefully, if it runs.
func (c *Cluster) StopNode(name string) {
	c.mutex.Lock()
	stopped := c.nodes[name]
	delete(c.nodes, name)
	c.mutex.Unlock()
	if stopped != nil {
		assert.NoError(c.t, stopped.Close(), "stop %s", name)
	}
}

// KillNode closes a node's connections before it stops the node, so that its peers see a crash.
func (c *Cluster) KillNode(name string) {
	c.GetNode(name).Member.GetTransport().Close()
	c.StopNode(name)
}

// StartNode starts a stopped node on its addresses and data directory. It does not wait for the node to join.
func (c *Cluster) StartNode(name string) { c.startNode(c.configs[name]) }

// CreateUser creates an ordinary user and returns their access key.
func (c *Cluster) CreateUser(name string) *clusterpb.AccessKey {
	ctx, cancel := context.WithTimeout(c.ctx, clustertest.Timeout)
	defer cancel()
	_, key, err := c.GetGateway(clustertest.East).Member.CreateUser(ctx, name, false)
	require.NoError(c.t, err)
	return key
}

// WaitReady waits until every running node sees every running node as live, and every gateway is ready.
func (c *Cluster) WaitReady() {
	c.mutex.Lock()
	nodes := slices.Collect(maps.Values(c.nodes))
	c.mutex.Unlock()
	var members []*cluster.Member
	for _, running := range nodes {
		members = append(members, running.Member)
	}
	clustertest.WaitLive(c.t, members)
	ctx, cancel := context.WithTimeout(c.ctx, clustertest.Timeout)
	defer cancel()
	for _, running := range nodes {
		if running.Jobs != nil {
			require.EventuallyWithT(c.t, func(t *assert.CollectT) {
				assert.NoError(t, running.CheckReady(ctx))
			}, clustertest.Timeout, readinessPollInterval)
		}
	}
}
