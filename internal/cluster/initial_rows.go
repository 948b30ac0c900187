package cluster

import (
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (n MetadataNode) buildRow() *clusterpb.Node {
	return &clusterpb.Node{
		Id: uint32(rpc.ComputeNodeID(n.Name)), Name: n.Name, Site: n.Site, Address: n.Address,
		Roles: []clusterpb.Role{clusterpb.Role_ROLE_METADATA},
	}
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

// NewInitialAdministrator returns the first user.
func NewInitialAdministrator() *clusterpb.User {
	return &clusterpb.User{Id: AdministratorID, Name: administratorName, Administrator: true}
}

// buildInitialRows returns the rows that the control group's first command installs.
func (c *Config) buildInitialRows() []*clusterpb.Row {
	rows := c.buildTopologyRows()
	rows[0].GetSettings().ActiveVersion = format.Current
	return append(rows,
		newUserRow(NewInitialAdministrator()),
		newAccessKeyRow(&clusterpb.AccessKey{Id: c.Administrator.AccessKey, Secret: c.Administrator.SecretKey, UserId: AdministratorID}))
}
