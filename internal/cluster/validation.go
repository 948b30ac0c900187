package cluster

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

var namePattern = pki.NodeNamePattern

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
	if err := validateName("rack", node.Rack); err != nil && node.Rack != "" {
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
