package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/net/proxy"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/agent"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

// DefaultHTTPListenAddress is where a gateway listens unless told otherwise.
const DefaultHTTPListenAddress = "127.0.0.1:9000"

// Config configures one node.
type Config struct {
	// ConfigDirectory holds the files that WriteClusterFiles wrote.
	ConfigDirectory  string
	Name, Site, Rack string
	Roles            []clusterpb.Role
	DataDirectory    string

	// ListenAddress is the address of the RPC listener.
	ListenAddress string
	// AdvertiseAddress is the address that other nodes dial. The default is the node's
	// address in the cluster configuration if it has one, and otherwise the listener's.
	AdvertiseAddress string
	// MetadataCacheBytes is the block cache and memtables of all replicas. Zero selects a size by the machine's memory.
	MetadataCacheBytes uint64
	// MinJobCPUPercent is the argument of credit.NewBudget.
	MinJobCPUPercent int
	// StateHashInterval is the mean time between two comparisons of the replicas of a group. Zero selects the default.
	StateHashInterval time.Duration
	// ProxyAddress, if set, is a SOCKS5 proxy for the connections to other sites.
	ProxyAddress string

	// HTTPListenAddress is a gateway's endpoint. It serves TLS with the two files if they are set,
	// and otherwise, on a non-loopback address, with the gateway certificate in ConfigDirectory.
	HTTPListenAddress                string
	HTTPCertificateFile, HTTPKeyFile string
	// HTTPPlaintext permits plain HTTP on a non-loopback address.
	HTTPPlaintext bool
	// HTTPDomains lists the DNS names of the endpoint, for virtual-hosted requests.
	HTTPDomains []string
	// AccessLog logs every request of a gateway, not only the failed ones.
	AccessLog bool
	// DrainDelay is how long a stopping gateway reports that it is not ready while it still accepts requests.
	DrainDelay time.Duration
	// DrainTimeout is how long requests in progress, or a storage node's uploads, may then delay the stop.
	// The default is DefaultDrainTimeout.
	DrainTimeout time.Duration
	// TaskStopTimeout, if set, bounds each wait of Close for killed tasks. They have the lowest priority, so they exit
	// slowly on a machine with no idle CPU. Set it only if the process exits after Close.
	TaskStopTimeout time.Duration
	// MetricsListenAddress, if set, serves Prometheus metrics and the probes without authentication.
	MetricsListenAddress string
	// PprofListenAddress, if set, serves net/http/pprof without authentication.
	PprofListenAddress string

	// StorageCapacityBytes, if positive, limits the space that copies may use.
	StorageCapacityBytes uint64
	// DisableTasks makes a storage node run no task.
	DisableTasks    bool
	DisableCgroups  bool
	ToolDirectories []string
	// TaskSlots, if positive, is the number of cores offered to tasks. The default is all cores.
	TaskSlots int
	// NodesPerMachine is the number of storage nodes that share this machine's cores and memory. Zero means 1.
	NodesPerMachine int
	// TaskMemoryBytes, if set, replaces the node's share of the memory for tasks.
	TaskMemoryBytes uint64
	// AuditCapacityBytes bounds a gateway's audit log. Zero means audit.DefaultCapacityBytes.
	AuditCapacityBytes uint64

	Maintenance maintenance.Config
	// ReplicaRebuildDelay is how long a metadata node must be down before its replicas are rebuilt elsewhere.
	ReplicaRebuildDelay time.Duration
	// Seeds are nodes from which to learn the topology, if none of the initial metadata nodes remains.
	Seeds []cluster.MetadataNode

	// Logger defaults to text on stderr.
	Logger *slog.Logger
	// These three, if set, replace those of consensus.Config, so that a short test truncates logs, sends snapshots and paces the Raft loop.
	CheckpointBytes, RetainedLogBytes, PacedByteRate int64
	// TaskSimulator, if set, replaces the sandboxes.
	TaskSimulator agent.Simulator
	// FS, if set, holds the Raft log, the databases and the copies in place of the data directory's file system.
	FS vfs.FS
	// Listener, HTTPListener and Dial replace the corresponding addresses, for nodes that share a process.
	Listener, HTTPListener net.Listener
	Dial                   func(ctx context.Context, peer rpc.Peer) (net.Conn, error)

	// ownsProcess is set by Run.
	ownsProcess bool
	// stopped is closed when Run is asked to end.
	stopped <-chan struct{}
}

func (c *Config) hasRole(role clusterpb.Role) bool { return slices.Contains(c.Roles, role) }

func (c *Config) getDrainTimeout() time.Duration { return cmp.Or(c.DrainTimeout, DefaultDrainTimeout) }

// resolveAdvertiseAddress returns the address for the node's row.
func (c *Config) resolveAdvertiseAddress(clusterConfig *cluster.Config, listenAddress string) string {
	if c.AdvertiseAddress != "" {
		return c.AdvertiseAddress
	}
	for _, node := range clusterConfig.MetadataNodes {
		if node.Name == c.Name {
			return node.Address
		}
	}
	return listenAddress
}

// buildDialer returns the transport's Dial function, or nil for its default.
func (c *Config) buildDialer() (func(context.Context, rpc.Peer) (net.Conn, error), error) {
	if c.Dial != nil || c.ProxyAddress == "" {
		return c.Dial, nil
	}
	if _, _, err := net.SplitHostPort(c.ProxyAddress); err != nil {
		return nil, fmt.Errorf("proxy: %w", err)
	}
	direct := &net.Dialer{}
	proxied, err := proxy.SOCKS5("tcp", c.ProxyAddress, nil, direct)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, peer rpc.Peer) (net.Conn, error) {
		if peer.Site == c.Site {
			return direct.DialContext(ctx, "tcp", peer.Address)
		}
		return proxied.(proxy.ContextDialer).DialContext(ctx, "tcp", peer.Address)
	}, nil
}

// WriteClusterFiles writes a new cluster's configuration, certificates and first administrator key to
// directory, which must be absent or empty.
func WriteClusterFiles(directory string, config *cluster.Config) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty (it holds %q); a cluster's configuration is never overwritten", directory, entries[0].Name())
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := config.Write(directory); err != nil {
		return err
	}
	return pki.WriteCertificates(directory)
}
