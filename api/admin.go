package api

import "time"

// User is an account. It is also the request that creates one.
type User struct {
	Name          string `json:"name"`
	Administrator bool   `json:"administrator"`
}

// UserCredentials is a new user's access key. No later call returns the secret.
type UserCredentials struct {
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	ReadOnly  bool   `json:"read_only,omitempty"`
}

// UserList lists users by name.
type UserList struct {
	Users []User `json:"users"`
}

// ClusterStatus is one gateway's view of the cluster.
type ClusterStatus struct {
	Health string `json:"health"`
	// Problems explains Health, with the most severe first.
	Problems []string `json:"problems"`
	// ToolWarnings name the nodes that lack gawk, or whose tasks see other programs than most. They do not affect Health.
	ToolWarnings []string `json:"tool_warnings,omitempty"`
	// UnreadableCount is the number of objects with no copy on a live node that a bounded sample has found.
	// MoreMayBeUnreadable is set if storage nodes of every data site are down, and the sample was not complete.
	UnreadableCount     int64 `json:"unreadable_count"`
	MoreMayBeUnreadable bool  `json:"more_may_be_unreadable,omitempty"`
	// DivergedNodes names the metadata nodes of the other half, after each site has removed the other.
	DivergedNodes []string `json:"diverged_nodes,omitempty"`
	// TwoSiteDurability is false from the removal of a site until its restoration has ended. After a restore, it can also be false while copies may be missing.
	TwoSiteDurability bool `json:"two_site_durability"`
	// Recovery is absent while a shard does not answer.
	Recovery *RecoveryStatus `json:"recovery,omitempty"`
	// SingleCopyCount and SingleCopyBytes describe the objects with one copy in the remaining site while the other is removed.
	// MoreMayHaveSingleCopy is set until every shard has been scanned, which includes making the second copies.
	SingleCopyCount       int64 `json:"single_copy_count,omitempty"`
	SingleCopyBytes       int64 `json:"single_copy_bytes,omitempty"`
	MoreMayHaveSingleCopy bool  `json:"more_may_have_single_copy,omitempty"`
	// RemovalIsTemporary is ChangeRequest.Temporary of that removal.
	RemovalIsTemporary bool `json:"removal_is_temporary,omitempty"`
	// Warning is set if the gateway reaches no majority and reports its cached map.
	Warning    string        `json:"warning,omitempty"`
	MapVersion uint64        `json:"map_version"`
	ShardCount uint32        `json:"shard_count"`
	Sites      []SiteStatus  `json:"sites"`
	Nodes      []NodeStatus  `json:"nodes"`
	Groups     []GroupStatus `json:"groups"`
}

// SiteStatus summarizes the nodes of a site.
type SiteStatus struct {
	Name string `json:"name"`
	// Witness is true for the site that stores no object bytes.
	Witness       bool `json:"witness"`
	Reachable     bool `json:"reachable"`
	NodeCount     int  `json:"node_count"`
	LiveNodeCount int  `json:"live_node_count"`
	// State is "active", "removed" or "joining".
	State string `json:"state"`
	// CapacityBytes and FreeBytes are of the live and active nodes.
	CapacityBytes      uint64 `json:"capacity_bytes"`
	FreeBytes          uint64 `json:"free_bytes"`
	PendingRepairCount uint64 `json:"pending_repair_count"`
	GarbageCount       int64  `json:"garbage_count"`
	// Join is set while a joining site receives and verifies its copies. PendingRepairCount then includes those that it lacks.
	Join *SiteJoinStatus `json:"join,omitempty"`
}

// SiteJoinStatus is the progress of a site's return.
type SiteJoinStatus struct {
	// CheckedRecordCount counts the records that have been found with their copies in the site, and CheckedShardCount
	// the shards in which all have.
	CheckedRecordCount int64 `json:"checked_record_count"`
	CheckedShardCount  int   `json:"checked_shard_count"`
	// The site's nodes that answer have read VerifiedBytes of the TotalBytes that they held when the return began.
	VerifiedBytes int64 `json:"verified_bytes"`
	TotalBytes    int64 `json:"total_bytes"`
	// VerifiedNodeCount counts the storage nodes that have read all their copies and have none to repair.
	VerifiedNodeCount int `json:"verified_node_count"`
	// UnverifiedNodes names the others.
	UnverifiedNodes []string `json:"unverified_nodes"`
	// Blockers says what the shards wait for.
	Blockers []string `json:"blockers"`
}

// NodeStatus is a node's configuration and its last heartbeat.
type NodeStatus struct {
	Name    string   `json:"name"`
	Site    string   `json:"site"`
	Address string   `json:"address"`
	Roles   []string `json:"roles"`
	Rack    string   `json:"rack,omitempty"`
	// Slow is set if the node is live and avoided. SlowCause is then "delayed", "disk", "flapping", "late_ticks" or SlowRecently.
	Slow      bool   `json:"slow"`
	SlowCause string `json:"slow_cause,omitempty"`
	// MaintenanceUntil is set while the node is in maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// Version is the build of the node's last start.
	Version string `json:"version"`
	// TaskState is empty if the node is not meant to run tasks.
	TaskState string `json:"task_state,omitempty"`
	// SourcelessRepairCount is the pending repairs that find no intact copy on a live node.
	SourcelessRepairCount uint64 `json:"sourceless_repair_count"`
	// State is "active", "draining" or "removed".
	State            string `json:"state"`
	Live             bool   `json:"live"`
	CapacityBytes    uint64 `json:"capacity_bytes"`
	FreeBytes        uint64 `json:"free_bytes"`
	CopyCount        uint64 `json:"copy_count"`
	RunningTaskCount uint32 `json:"running_task_count"`
	QueuedTaskCount  uint32 `json:"queued_task_count"`
	DownSeconds      int64  `json:"down_seconds"`
	// Problem says why a live node's metadata role is out of service.
	Problem      string `json:"problem,omitempty"`
	ReplicaCount int    `json:"replica_count"`
	// PendingRepairCount is the copies that the node lacks, and GarbageCount those that it has yet to delete.
	PendingRepairCount uint64 `json:"pending_repair_count"`
	GarbageCount       int64  `json:"garbage_count"`
}
