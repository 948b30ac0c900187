// Package clusterpb holds the rows of the cluster map and the control group's messages.
package clusterpb

import (
	"fmt"
	"slices"
	"strings"
)

// HasRole reports whether the node has role. A nil node has none.
func (n *Node) HasRole(role Role) bool { return slices.Contains(n.GetRoles(), role) }

// FormatRole returns the role's name on the command line, such as "storage".
func FormatRole(role Role) string { return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_")) }

// ParseRole is the inverse of FormatRole.
func ParseRole(name string) (Role, error) {
	role := Role(Role_value["ROLE_"+strings.ToUpper(name)])
	if role == Role_ROLE_UNSPECIFIED {
		return role, fmt.Errorf("unknown role %q, expected gateway, metadata, storage or scheduler", name)
	}
	return role, nil
}

// FindReplica returns the report of the node's replica of group, or nil.
func (r *HostReport) FindReplica(group uint32) *ReplicaReport {
	for _, replica := range r.GetReplicas() {
		if replica.Group == group {
			return replica
		}
	}
	return nil
}

// IsInMaintenance reports whether the node is expected to stop and return.
func (n *Node) IsInMaintenance() bool { return n.GetMaintenanceUntilUnixMs() != 0 }

// RefusesTasks reports whether an operator has stopped new tasks on the node.
func (n *Node) RefusesTasks() bool { return n.GetCordoned() || n.IsInMaintenance() }

// SharesRack reports whether both nodes are known to be in one rack.
func (n *Node) SharesRack(other *Node) bool {
	return n.GetRack() != "" && n.GetRack() == other.GetRack()
}
