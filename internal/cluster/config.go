package cluster

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// ConfigFileName is the file that every node needs.
	ConfigFileName = "cluster.toml"
	// AdministratorFileName is the file that only the initial metadata nodes need, at the first start.
	AdministratorFileName = "administrator.toml"
	// DefaultShardCount is the shard count of a new cluster.
	DefaultShardCount = 16
	// MaxShardCount bounds the number of shards, all of which a listing merges.
	MaxShardCount = 256
	// AdministratorID is the ID of the first user.
	AdministratorID = 1

	configFormat      = 1
	votersPerDataSite = 2

	administratorName  = "admin"
	minSecretKeyLength = 16
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)

// Config is the static configuration. It is the same on every node and never changes.
type Config struct {
	Format        int            `toml:"format"`
	ClusterID     string         `toml:"cluster_id"`
	DataSites     []string       `toml:"data_sites"`
	WitnessSite   string         `toml:"witness_site"`
	ShardCount    uint32         `toml:"shard_count"`
	MetadataNodes []MetadataNode `toml:"metadata_nodes"`
	// Administrator is nil if its file is absent.
	Administrator *Credentials `toml:"-"`
}

// MetadataNode is one of the nodes that hold the Raft groups when the cluster is created.
type MetadataNode struct {
	Name    string `toml:"name"`
	Site    string `toml:"site"`
	Address string `toml:"address"`
}

// Credentials is an access key and its secret.
type Credentials struct {
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
}

func generateCredentials() *Credentials {
	return &Credentials{AccessKey: "MB" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40]}
}

// NewConfig returns the configuration of a new cluster with a random ID and administrator key.
// The data sites are the sites of nodes other than witnessSite, in order of appearance.
func NewConfig(nodes []MetadataNode, witnessSite string, shardCount uint32) (*Config, error) {
	config := &Config{
		Format: configFormat, ClusterID: rand.Text(), WitnessSite: witnessSite,
		ShardCount: shardCount, MetadataNodes: nodes, Administrator: generateCredentials(),
	}
	for _, node := range nodes {
		if node.Site != witnessSite && !slices.Contains(config.DataSites, node.Site) {
			config.DataSites = append(config.DataSites, node.Site)
		}
	}
	return config, config.validate()
}

// LoadConfig reads and validates the files that Write created in directory.
func LoadConfig(directory string) (*Config, error) {
	config, path := &Config{}, filepath.Join(directory, ConfigFileName)
	if err := readTOML(path, config); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials, path := &Credentials{}, filepath.Join(directory, AdministratorFileName)
	if err := readTOML(path, credentials); errors.Is(err, fs.ErrNotExist) {
		return config, nil
	} else if err != nil {
		return nil, err
	}
	if !namePattern.MatchString(credentials.AccessKey) || len(credentials.SecretKey) < minSecretKeyLength {
		return nil, fmt.Errorf("%s: access_key must match %s and secret_key must have at least %d characters", path, namePattern, minSecretKeyLength)
	}
	config.Administrator = credentials
	return config, nil
}

func readTOML(path string, target any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write creates the configuration files in directory. It fails if one exists.
func (c *Config) Write(directory string) error {
	if err := writeTOML(filepath.Join(directory, AdministratorFileName), c.Administrator, 0o600); err != nil {
		return err
	}
	return writeTOML(filepath.Join(directory, ConfigFileName), c, 0o644)
}

func writeTOML(path string, value any, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(toml.NewEncoder(file).Encode(value), file.Sync(), file.Close())
}

func (c *Config) validate() error {
	switch {
	case c.Format != configFormat:
		return fmt.Errorf("format is %d, expected %d", c.Format, configFormat)
	case c.ClusterID == "":
		return errors.New("cluster_id is empty")
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return fmt.Errorf("shard count is %d, expected 1 to %d", c.ShardCount, MaxShardCount)
	case len(c.DataSites) != 2 || c.DataSites[0] == c.DataSites[1] || slices.Contains(c.DataSites, c.WitnessSite):
		return fmt.Errorf("data sites are %q, expected two distinct sites besides the witness site %q", c.DataSites, c.WitnessSite)
	}
	settings := c.buildSettings()
	names, addresses := map[rpc.NodeID]string{}, map[string]string{}
	for _, node := range c.MetadataNodes {
		if err := validateNode(node.buildRow(), settings); err != nil {
			return err
		}
		id := rpc.ComputeNodeID(node.Name)
		if other, exists := names[id]; exists {
			return fmt.Errorf("metadata nodes %q and %q have the same node ID; rename one", other, node.Name)
		}
		if other, exists := addresses[node.Address]; exists {
			return fmt.Errorf("metadata nodes %q and %q have the same address %s", other, node.Name, node.Address)
		}
		names[id], addresses[node.Address] = node.Name, node.Name
	}
	for _, site := range c.listSites() {
		if count, expected := len(c.listSiteNodes(site)), c.getVoterCount(site); count < expected {
			return fmt.Errorf("site %q has %d metadata nodes, expected at least %d", site, count, expected)
		}
	}
	return nil
}

func validateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return rpc.Errorf(rpc.Invalid, "%s name %q must be 1 to 128 letters, digits or characters of \"._@-\", and start with a letter or digit", kind, name)
	}
	return nil
}

// validateNode checks the fields that a node chooses for itself.
func validateNode(node *clusterpb.Node, settings *clusterpb.Settings) error {
	if err := validateIdentity(node, settings); err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(node.Address)
	portNumber, err := strconv.ParseUint(port, 10, 16)
	if err != nil || portNumber == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return rpc.Errorf(rpc.Invalid, "node %q advertises %q, expected a HOST:PORT that other nodes can dial", node.Name, node.Address)
	}
	return nil
}

func validateIdentity(node *clusterpb.Node, settings *clusterpb.Settings) error {
	if err := errors.Join(validateName("node", node.Name), validateName("site", node.Site)); err != nil {
		return err
	}
	switch {
	case node.Site != settings.WitnessSite && !slices.Contains(settings.ConfiguredDataSites, node.Site):
		return rpc.Errorf(rpc.Invalid, "node %q has site %q, expected one of %q or %q", node.Name, node.Site, settings.ConfiguredDataSites, settings.WitnessSite)
	case len(node.Roles) == 0:
		return rpc.Errorf(rpc.Invalid, "node %q has no role", node.Name)
	case node.Site == settings.WitnessSite && node.HasRole(clusterpb.Role_ROLE_STORAGE):
		return rpc.Errorf(rpc.Invalid, "node %q has the storage role, but the witness site %q stores no objects", node.Name, node.Site)
	}
	return nil
}

// ValidateIdentity checks a node's name, site and roles against the configuration. An initial metadata
// node runs its replicas before it registers, so it must be refused here if it claims another identity.
func (c *Config) ValidateIdentity(name, site string, roles []clusterpb.Role) error {
	for _, node := range c.MetadataNodes {
		if node.Name == name && node.Site != site {
			return rpc.Errorf(rpc.Conflict, "node %q has site %q, but %s lists it in site %q", name, site, ConfigFileName, node.Site)
		}
		if node.Name != name && rpc.ComputeNodeID(node.Name) == rpc.ComputeNodeID(name) {
			return rpc.Errorf(rpc.Conflict, "node name %q has the same ID as metadata node %q; choose another name", name, node.Name)
		}
	}
	return validateIdentity(&clusterpb.Node{Name: name, Site: site, Roles: roles}, c.buildSettings())
}

func (n MetadataNode) buildRow() *clusterpb.Node {
	return &clusterpb.Node{
		Id: uint32(rpc.ComputeNodeID(n.Name)), Name: n.Name, Site: n.Site, Address: n.Address,
		Roles: []clusterpb.Role{clusterpb.Role_ROLE_METADATA},
	}
}

func (c *Config) listSites() []string { return append(slices.Clone(c.DataSites), c.WitnessSite) }

func (c *Config) getVoterCount(site string) int {
	if site == c.WitnessSite {
		return 1
	}
	return votersPerDataSite
}

// listSiteNodes sorts by ID, so that the order of the file's entries does not matter.
func (c *Config) listSiteNodes(site string) []uint32 {
	var ids []uint32
	for _, node := range c.MetadataNodes {
		if node.Site == site {
			ids = append(ids, uint32(rpc.ComputeNodeID(node.Name)))
		}
	}
	slices.Sort(ids)
	return ids
}

// computeInitialVoters assigns each site's voters round-robin over its metadata nodes.
func (c *Config) computeInitialVoters(group consensus.GroupID) []uint32 {
	var voters []uint32
	for _, site := range c.listSites() {
		nodes, count := c.listSiteNodes(site), c.getVoterCount(site)
		for index := range count {
			voters = append(voters, nodes[(int(group)*count+index)%len(nodes)])
		}
	}
	return voters
}

func (c *Config) buildSettings() *clusterpb.Settings {
	return &clusterpb.Settings{
		ClusterId: c.ClusterID, ShardCount: c.ShardCount,
		ConfiguredDataSites: c.DataSites, DataSites: c.DataSites, WitnessSite: c.WitnessSite,
	}
}

// buildTopologyRows returns the rows of map version 0. They exclude the administrator's
// key, which may have been revoked since the configuration was written.
func (c *Config) buildTopologyRows() []*clusterpb.Row {
	rows := []*clusterpb.Row{newSettingsRow(c.buildSettings())}
	for _, node := range c.MetadataNodes {
		rows = append(rows, newNodeRow(node.buildRow()))
	}
	for group := range c.ShardCount + 1 {
		voters := c.computeInitialVoters(consensus.GroupID(group))
		rows = append(rows, newGroupRow(&clusterpb.Group{Id: group, InitialVoters: voters, Replicas: voters}))
	}
	return rows
}

// buildInitialRows returns the rows that the control group's first command installs.
func (c *Config) buildInitialRows() []*clusterpb.Row {
	return append(c.buildTopologyRows(),
		newUserRow(&clusterpb.User{Id: AdministratorID, Name: administratorName, Administrator: true}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: c.Administrator.AccessKey, Secret: c.Administrator.SecretKey, UserId: AdministratorID}))
}
