// Package devcluster runs a whole cluster on one machine: a process for each
// node, and one more that emulates the links between the sites.
//
// There is no supervisor. Every command reads the cluster's directory:
//
//	layout.json     nodes, addresses and options
//	config/         the output of "mobula init"
//	nodes/NAME/     a node's data directory
//	logs/NAME.log   its output
//	run/NAME.pid    its process ID and start time
package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

// The sites of a local cluster.
const (
	East    = "east"
	West    = "west"
	Witness = "witness"
)

// Defaults of a new cluster.
const (
	DefaultStorageNodes = 3
	DefaultRoundTrip    = 20 * time.Millisecond
	defaultShardCount   = 4
	// A third metadata node in each data site can take over the replicas of a dead one.
	metadataNodesPerSite = 3
	gatewaysPerSite      = 2
)

const (
	layoutFormat   = 1
	layoutFileName = "layout.json"
	// Ports lie below the kernel's ephemeral range, so that no outbound connection takes a stopped node's port.
	firstPort, lastPort = 10000, 32000
)

var sites = []string{East, West, Witness}

// Node is one process of the cluster.
type Node struct {
	Name        string   `json:"name"`
	Site        string   `json:"site"`
	Rack        string   `json:"rack,omitempty"`
	Roles       []string `json:"roles"`
	Address     string   `json:"address"`
	HTTPAddress string   `json:"http_address,omitempty"`
	// ProfileAddress serves net/http/pprof.
	ProfileAddress string `json:"profile_address"`
	// MetricsAddress serves /metrics.
	MetricsAddress string `json:"metrics_address"`
}

// layout is the persistent description of a cluster.
type layout struct {
	Format int `json:"format"`
	// Host is a random loopback address for everything but the gateways' HTTP
	// listeners, so that clusters do not compete for ports.
	Host      string        `json:"host"`
	NextPort  int           `json:"next_port"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	TLS       bool          `json:"tls"`
	// Proxies holds the emulator's SOCKS5 address for each source site.
	Proxies       map[string]string `json:"proxies"`
	LinkControl   string            `json:"link_control"`
	NodeArguments []string          `json:"node_arguments"`
	Nodes         []Node            `json:"nodes"`
	RackCount     int               `json:"rack_count,omitempty"`
}

func newLayout() (*layout, error) {
	l := &layout{
		Format: layoutFormat, NextPort: firstPort, RoundTrip: DefaultRoundTrip, Proxies: map[string]string{},
		Host: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)),
	}
	l.LinkControl = l.allocateAddress()
	for _, site := range sites {
		l.Proxies[site] = l.allocateAddress()
	}
	for _, site := range []string{East, West} {
		l.addNodes(site, "metadata", metadataNodesPerSite)
		l.addNodes(site, "gateway", gatewaysPerSite)
		l.addNodes(site, "scheduler", 1)
	}
	l.addNodes(Witness, "metadata", 1)
	for index := range l.Nodes {
		if node := &l.Nodes[index]; node.HasRole("gateway") {
			var err error
			if node.HTTPAddress, err = findHTTPAddress(); err != nil {
				return nil, err
			}
		}
	}
	return l, nil
}

// HasRole reports whether the node has role.
func (n Node) HasRole(role string) bool { return slices.Contains(n.Roles, role) }

// addNodes raises the number of the site's nodes with role to count.
func (l *layout) addNodes(site, role string, count int) {
	for number := 1; number <= count; number++ {
		name := fmt.Sprintf("%s-%s-%d", site, role, number)
		if !slices.ContainsFunc(l.Nodes, func(node Node) bool { return node.Name == name }) {
			l.Nodes = append(l.Nodes, Node{
				Name: name, Site: site, Roles: []string{role},
				Address: l.allocateAddress(), ProfileAddress: l.allocateAddress(), MetricsAddress: l.allocateAddress(),
			})
		}
	}
}

// assignRacks gives the storage nodes of each site to its racks in turn.
func (l *layout) assignRacks() {
	nodeCounts := map[string]int{}
	for index, node := range l.Nodes {
		if node.HasRole("storage") && l.RackCount > 0 {
			l.Nodes[index].Rack = fmt.Sprintf("%s-rack-%d", node.Site, 1+nodeCounts[node.Site]%l.RackCount)
			nodeCounts[node.Site]++
		}
	}
}

// allocateAddress skips ports that a listener on the wildcard address occupies.
func (l *layout) allocateAddress() string {
	for {
		address := net.JoinHostPort(l.Host, strconv.Itoa(l.NextPort))
		if l.NextPort++; l.NextPort > lastPort || checkAddress(address) == nil {
			return address
		}
	}
}

func findHTTPAddress() (address string, err error) {
	for range 100 {
		address = net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+rand.IntN(lastPort-firstPort)))
		if err = cmp.Or(checkAddress(address), reserveAddress(address)); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free port for a gateway: %w", err)
}

// reservations keeps the listeners of reserveAddress open.
var reservations sync.Map

// reserveAddress holds an abstract socket name until this process exits, so that
// another local cluster does not choose the address of a gateway that is not running.
func reserveAddress(address string) error {
	listener, err := net.Listen("unix", "@mobula-dev-"+address)
	if err == nil {
		reservations.Store(address, listener)
	}
	return err
}

func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

var errNoCluster = errors.New("no local cluster")

func readLayout(directory string) (*layout, error) {
	path := filepath.Join(directory, layoutFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with 'mobula dev up'", errNoCluster, directory)
	}
	l := &layout{}
	if err = cmp.Or(err, json.Unmarshal(text, l)); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if l.Format != layoutFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d", path, l.Format, layoutFormat)
	}
	return l, nil
}

func (l *layout) writeFile(directory string) error {
	text, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(directory, layoutFileName)
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
