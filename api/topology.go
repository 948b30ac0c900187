package api

// The values of ClusterStatus.Health.
const (
	HealthHealthy = "healthy"
	// HealthDegraded serves reads and writes, with less redundancy or fewer task nodes than configured.
	HealthDegraded = "degraded"
	HealthReadOnly = "read-only"
	// HealthUnavailable fails some reads: a Raft group has lost metadata or has no leader, or objects have no readable copy.
	HealthUnavailable = "unavailable"
)

// The states of nodes and sites.
const (
	StateActive  = "active"
	StateRemoved = "removed"
	NodeDraining = "draining"
	SiteJoining  = "joining"
)

// The values of NodeStatus.TaskState.
const (
	TasksAccepted = "accepted"
	// TasksFinishing is a cordoned node that may still run tasks, and TasksCordoned one that does not.
	TasksFinishing = "finishing"
	TasksCordoned  = "cordoned"
	// TasksNoSandbox is a node that should run tasks and cannot.
	TasksNoSandbox = "no-sandbox"
)

// The states of a replica.
const (
	ReplicaVoter = "voter"
	// ReplicaJoining is assigned and does not vote yet; ReplicaLeaving still votes and is not assigned.
	ReplicaJoining    = "joining"
	ReplicaLeaving    = "leaving"
	ReplicaRecovering = "recovering"
	// ReplicaDivergent has a state hash that differs from another voter's.
	ReplicaDivergent   = "divergent"
	ReplicaFailed      = "failed"
	ReplicaUnreachable = "unreachable"
)

// GroupStatus describes a Raft group.
type GroupStatus struct {
	// Name is "control" or "shard-N".
	Name string `json:"name"`
	// Leader is empty if no reachable replica has a leader.
	Leader string `json:"leader"`
	// Term counts from the last forced recovery.
	Term                uint64 `json:"term"`
	ForcedRecoveryCount uint64 `json:"forced_recovery_count"`
	AppliedIndex        uint64 `json:"applied_index"`
	// SilentSite is a data site that does not acknowledge the leader's entries.
	SilentSite string `json:"silent_site,omitempty"`
	// StopReason says why the group does not serve, unless it only lacks a majority.
	StopReason string `json:"stop_reason,omitempty"`
	// MetadataLost is set if the group lacks entries that it had committed.
	MetadataLost bool            `json:"metadata_lost,omitempty"`
	Replicas     []ReplicaStatus `json:"replicas"`
}

// ReplicaStatus describes one replica of a Raft group.
type ReplicaStatus struct {
	Node  string `json:"node"`
	State string `json:"state"`
	// Lag is the number of entries by which the replica is behind the group's applied index.
	Lag uint64 `json:"lag"`
	// RebuildCount is how often its database was found damaged or divergent since it started.
	RebuildCount uint32 `json:"rebuild_count"`
	// Detail is the cause of a failure, or of the last rebuild.
	Detail string `json:"detail,omitempty"`
}

// ChangeRequest asks for the plan of a change to a node or a site.
type ChangeRequest struct {
	// Apply carries the plan out. Without it nothing changes.
	Apply bool `json:"apply"`
	Force bool `json:"force"`
	// AcceptDataLoss permits a change that can lose a confirmed write. Force alone never does.
	AcceptDataLoss bool `json:"accept_data_loss,omitempty"`
	// Temporary makes the removal of a site give only new objects a second copy in the other site.
	Temporary bool `json:"temporary,omitempty"`
}

// ChangePlan describes a change to a node or a site.
type ChangePlan struct {
	Applied  bool     `json:"applied"`
	Actions  []string `json:"actions"`
	Warnings []string `json:"warnings"`
	// Problems prevent the change.
	Problems []string `json:"problems"`
	// StoppedGroups names the Raft groups that an applied restore has not restored, and that do not serve.
	StoppedGroups []string `json:"stopped_groups,omitempty"`
	// CopyCount and ByteCount are what would move, and FreeBytes is the space on the nodes that would receive it.
	CopyCount int64  `json:"copy_count"`
	ByteCount int64  `json:"byte_count"`
	FreeBytes uint64 `json:"free_bytes"`
	// ReplicaCount is the number of Raft replicas that a node would give up.
	ReplicaCount int `json:"replica_count"`
}

// BucketSettings is the redundancy of a bucket.
type BucketSettings struct {
	// CopiesPerSite is 1 or 2.
	CopiesPerSite uint32 `json:"copies_per_site"`
}

// NodeSelection names nodes, or else a rack.
type NodeSelection struct {
	Nodes []string `json:"nodes,omitempty"`
	Rack  string   `json:"rack,omitempty"`
}

// StopCheck says whether nodes can stop, together with those in maintenance, while every object stays readable and
// writes continue.
type StopCheck struct {
	Nodes []string `json:"nodes"`
	// Problems is empty if they can.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
}

// MaintenanceRequest starts or extends the maintenance of nodes if they pass a StopCheck, or ends it.
type MaintenanceRequest struct {
	// Nodes and Rack are as in NodeSelection.
	Nodes           []string `json:"nodes,omitempty"`
	Rack            string   `json:"rack,omitempty"`
	DurationSeconds float64  `json:"duration_seconds,omitempty"`
	// End without a selection applies to all nodes.
	End bool `json:"end,omitempty"`
}

// UpgradeStatus describes a rolling upgrade. None is in progress if the two versions are equal.
type UpgradeStatus struct {
	// ActiveVersion is the format that the nodes write, and TargetVersion the newest that any of them has.
	ActiveVersion uint32 `json:"active_version"`
	TargetVersion uint32 `json:"target_version"`
	// PendingNodes have not started with a binary of TargetVersion.
	PendingNodes []string `json:"pending_nodes"`
}

// FinalizeRequest activates UpgradeStatus.TargetVersion.
type FinalizeRequest struct {
	// Force ignores the pending nodes that are down. They need the new binary to join again.
	Force bool `json:"force,omitempty"`
}

// SlowRecently is the NodeStatus.SlowCause of a node that is still avoided after its cause has ended.
const SlowRecently = "recent"

// SlowGatewayHeader in a response asks the client to prefer another gateway until this one is ready again.
const SlowGatewayHeader = "X-Amz-Mobula-Slow-Gateway"
