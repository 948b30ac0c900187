package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/pki"
)

const (
	startTimeout = 2 * time.Minute
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 10 * time.Second
)

// Options configure Up. A zero value keeps the cluster's setting, or takes the default for a new cluster.
type Options struct {
	Directory string
	// Binary is the mobula executable. The default is the running one.
	Binary string
	// StorageNodes is the number in each data site. Raising it adds nodes.
	StorageNodes int
	// RackCount spreads each site's storage nodes over that many racks. A running node keeps its rack until it restarts.
	RackCount int
	RoundTrip *time.Duration
	// ShardCount applies to a new cluster.
	ShardCount int
	// TLS makes the gateways of a new cluster serve HTTPS.
	TLS bool
	// NodeArguments are appended to each "mobula node" command.
	NodeArguments []string
	// Attached makes the processes die with the caller.
	Attached bool
}

// Cluster is a handle on a cluster's directory.
type Cluster struct {
	directory, binary string
	attached          bool
	layout            *layout
}

// Open returns the cluster in directory, whether or not it is running.
func Open(directory string) (*Cluster, error) {
	return openCluster(Options{Directory: directory})
}

// openCluster also returns the handle, without a layout, with errNoCluster.
func openCluster(options Options) (c *Cluster, err error) {
	c = &Cluster{binary: options.Binary, attached: options.Attached}
	if c.directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if c.binary == "" {
		if c.binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c.layout, err = readLayout(c.directory)
	return c, err
}

// Up creates the cluster if necessary, starts its stopped processes, heals its links and waits until it is ready.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	c, err := openCluster(options)
	isNew := errors.Is(err, errNoCluster)
	if isNew {
		err = c.createCluster(ctx, cmp.Or(options.ShardCount, defaultShardCount), options.TLS)
		options.StorageNodes = cmp.Or(options.StorageNodes, DefaultStorageNodes)
	}
	if err != nil {
		return nil, err
	}
	if options.TLS && !c.layout.TLS {
		return nil, fmt.Errorf("the cluster in %s was created without --tls, and its endpoints never change", c.directory)
	}
	c.layout.addNodes(East, "storage", options.StorageNodes)
	c.layout.addNodes(West, "storage", options.StorageNodes)
	c.layout.RackCount = cmp.Or(options.RackCount, c.layout.RackCount)
	c.layout.assignRacks()
	if options.RoundTrip != nil {
		c.layout.RoundTrip = *options.RoundTrip
	}
	if options.NodeArguments != nil {
		c.layout.NodeArguments = options.NodeArguments
	}
	if err := c.layout.writeFile(c.directory); err != nil {
		return nil, err
	}
	if err = c.Start(ctx, sites...); err == nil {
		err = errors.Join(c.Resume(sites...), c.Heal(ctx))
	}
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err == nil {
		err = c.ensureSettings(ctx)
	}
	if err != nil && (isNew || c.attached) {
		return nil, errors.Join(err, c.Kill(context.WithoutCancel(ctx), sites...), c.signalProcesses(syscall.SIGKILL, linkProcessName))
	}
	return c, err
}

func (c *Cluster) createCluster(ctx context.Context, shardCount int, useTLS bool) (err error) {
	if c.layout, err = newLayout(); err != nil {
		return err
	}
	for _, name := range []string{"logs", "run", "nodes"} {
		if err := os.MkdirAll(filepath.Join(c.directory, name), 0o755); err != nil {
			return err
		}
	}
	arguments := []string{"init", "--dir", c.getConfigDirectory(), "--witness-site", Witness, "--shards", strconv.Itoa(shardCount)}
	if c.layout.TLS = useTLS; useTLS {
		arguments = append(arguments, "--gateway-host", "127.0.0.1,localhost,s3.localhost")
	}
	for _, node := range c.layout.Nodes {
		if node.HasRole("metadata") {
			arguments = append(arguments, "--metadata-node", node.Name+"="+node.Site+"="+node.Address)
		}
	}
	if output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("mobula init: %w: %s", err, output)
	}
	return nil
}

func (c *Cluster) getConfigDirectory() string { return filepath.Join(c.directory, "config") }

// SetBinary selects the executable of the processes that start from now on.
func (c *Cluster) SetBinary(path string) { c.binary = path }

// GetDataDirectory returns a node's data directory.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.directory, "nodes", name)
}

// selectNodes resolves node and site names.
func (c *Cluster) selectNodes(targets []string) (nodes []Node, names []string, err error) {
	for _, target := range targets {
		if !slices.ContainsFunc(c.layout.Nodes, func(node Node) bool { return node.Name == target || node.Site == target }) {
			return nil, nil, fmt.Errorf("%q is neither a node nor a site; 'mobula dev status' lists them", target)
		}
	}
	for _, node := range c.layout.Nodes {
		if slices.Contains(targets, node.Name) || slices.Contains(targets, node.Site) {
			nodes, names = append(nodes, node), append(names, node.Name)
		}
	}
	return nodes, names, nil
}

// Start starts the stopped ones of the named nodes and sites, and waits until they listen.
func (c *Cluster) Start(ctx context.Context, targets ...string) error {
	nodes, _, err := c.selectNodes(targets)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.startProcess(linkProcessName, "dev", "link", "--dir", c.directory); err != nil {
		return err
	}
	if err := c.waitForListener(ctx, linkProcessName, c.layout.LinkControl); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := c.startProcess(node.Name, c.buildNodeArguments(node)...); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := c.waitForListener(ctx, node.Name, cmp.Or(node.HTTPAddress, node.Address)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) buildNodeArguments(node Node) []string {
	arguments := []string{
		"node", "--config", c.getConfigDirectory(), "--name", node.Name, "--site", node.Site,
		"--roles", strings.Join(node.Roles, ","), "--listen", node.Address, "--data-dir", c.GetDataDirectory(node.Name),
		"--pprof-listen", node.ProfileAddress, "--metrics-listen", node.MetricsAddress,
	}
	if node.Rack != "" {
		arguments = append(arguments, "--rack", node.Rack)
	}
	// A node refuses a flag that is given twice, so the user's value replaces the default.
	for _, pair := range [][2]string{{"--proxy", c.layout.Proxies[node.Site]}, {"--replica-rebuild-delay", "30s"}} {
		flag := pair[0]
		if !slices.ContainsFunc(c.layout.NodeArguments, func(argument string) bool { return argument == flag || strings.HasPrefix(argument, flag+"=") }) {
			arguments = append(arguments, pair[:]...)
		}
	}
	storageNodeCount := 0
	for _, other := range c.layout.Nodes {
		if slices.Contains(other.Roles, "storage") {
			storageNodeCount++
		}
	}
	arguments = append(arguments, fmt.Sprint("--nodes-per-machine=", storageNodeCount))
	if node.HTTPAddress != "" {
		arguments = append(arguments, "--http-listen", node.HTTPAddress)
		if directory := c.getConfigDirectory(); c.layout.TLS {
			arguments = append(arguments, "--http-cert", pki.Gateway.GetCertificatePath(directory), "--http-key", pki.Gateway.GetKeyPath(directory))
		}
	}
	return append(arguments, c.layout.NodeArguments...)
}

// AddNode adds a stopped node to the layout, and returns it with its command line. It heals the links.
func (c *Cluster) AddNode(ctx context.Context, name, site string, roles ...string) (node Node, command []string, err error) {
	l := c.layout
	node = Node{Name: name, Site: site, Roles: roles, Address: l.allocateAddress(), ProfileAddress: l.allocateAddress(), MetricsAddress: l.allocateAddress()}
	if node.HasRole("gateway") {
		node.HTTPAddress = l.allocateAddress()
	}
	l.Nodes = append(l.Nodes, node)
	if err = l.writeFile(c.directory); err == nil {
		err = c.Heal(ctx) // The link emulator reads the layout again.
	}
	return node, append([]string{c.binary}, c.buildNodeArguments(node)...), err
}

func (c *Cluster) signalTargets(signal syscall.Signal, targets []string) ([]string, error) {
	_, names, err := c.selectNodes(targets)
	if err != nil {
		return nil, err
	}
	return names, c.signalProcesses(signal, names...)
}

// Kill sends SIGKILL to the named nodes and sites, and waits until they have exited.
func (c *Cluster) Kill(ctx context.Context, targets ...string) error {
	names, err := c.signalTargets(syscall.SIGKILL, targets)
	if err != nil {
		return err
	}
	return c.waitForExit(ctx, names...)
}

// Pause sends SIGSTOP to the named nodes and sites.
func (c *Cluster) Pause(targets ...string) error {
	_, err := c.signalTargets(syscall.SIGSTOP, targets)
	return err
}

// Resume sends SIGCONT to the named nodes and sites.
func (c *Cluster) Resume(targets ...string) error {
	_, err := c.signalTargets(syscall.SIGCONT, targets)
	return err
}

// Stop shuts the named nodes and sites down gracefully, and kills those that outlast stopTimeout.
func (c *Cluster) Stop(ctx context.Context, targets ...string) error {
	names, err := c.signalTargets(syscall.SIGTERM, targets)
	if err = cmp.Or(err, c.Resume(targets...)); err != nil {
		return err
	}
	gracePeriod, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if c.waitForExit(gracePeriod, names...) == nil {
		return nil
	}
	return c.Kill(ctx, targets...)
}

// Down stops every process and keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	return errors.Join(c.Stop(ctx, sites...), c.signalProcesses(syscall.SIGKILL, linkProcessName), c.waitForExit(ctx, linkProcessName))
}
