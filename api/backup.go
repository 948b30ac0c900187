package api

import "time"

// Backup describes the snapshots of all Raft groups as of one instant.
type Backup struct {
	// ID is 16 hexadecimal digits.
	ID        string        `json:"id"`
	ClusterID string        `json:"cluster_id"`
	Time      time.Time     `json:"time"`
	Groups    []BackupGroup `json:"groups"`
	// MaxRetainedBytes bounds the deleted bytes that the cluster retains for the backup. Backups before version 4 retain none.
	MaxRetainedBytes int64 `json:"max_retained_bytes"`
}

// BackupGroup is one group's snapshot. Group 0 holds the cluster map, and group N+1 holds shard N.
type BackupGroup struct {
	Group uint32 `json:"group"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// Node has the snapshot during a backup, and receives it during a restore.
	Node string `json:"node"`
	// StagedWrites is opaque. A restore needs it to decide the writes that were in progress.
	StagedWrites []byte `json:"staged_writes,omitempty"`
	// ReplacedTerm is set in the uploads of a rollback. It is the group's highest term when the plan was made.
	ReplacedTerm uint64 `json:"replaced_term,omitempty"`
}

// The values of BackupStatus.State.
const (
	// BackupComplete means that the cluster retains every byte that the backup lists.
	BackupComplete = "complete"
	// BackupUnfinished is BackupComplete for a backup whose files have not been reported as written.
	BackupUnfinished = "unfinished"
	// BackupPartial means that only some shards retain the backup, as after an interrupted release.
	BackupPartial = "partial"
	// BackupOverLimit means that the retention has ended at MaxRetainedBytes.
	BackupOverLimit = "over-limit"
	// BackupDamaged means that some retained bytes have no intact copy on a live node.
	BackupDamaged = "damaged"
)

// BackupStatus describes a backup that has been neither released nor replaced.
type BackupStatus struct {
	ID    string    `json:"id"`
	Time  time.Time `json:"time"`
	State string    `json:"state"`
	// RetainedCount and RetainedBytes count the deleted versions and parts that stay for the backup, each once.
	RetainedCount    int64 `json:"retained_count"`
	RetainedBytes    int64 `json:"retained_bytes"`
	MaxRetainedBytes int64 `json:"max_retained_bytes"`
}

// RecoveryStatus describes the backups, and the check that follows a restore.
type RecoveryStatus struct {
	Backups []BackupStatus `json:"backups"`
	// Checking is set from a restore until every record has been compared with the storage nodes.
	Checking bool `json:"checking"`
	// UnreadableCount counts the restored versions and parts of which no live node has a copy.
	UnreadableCount int64 `json:"unreadable_count"`
	// UnderreplicatedCount counts those whose record names no copy in some data site.
	UnderreplicatedCount int64 `json:"underreplicated_count"`
	// SalvagePending is set from a recovery that may have undone writes until a salvage has ended.
	SalvagePending bool `json:"salvage_pending"`
	// SuspendedKeyCount counts the access keys that await an administrator since a recovery.
	SuspendedKeyCount int `json:"suspended_key_count"`
}

// BackupChunk is a part of a group's snapshot.
type BackupChunk struct {
	Data []byte `json:"data"`
	// Next is the parameter "start" of the next chunk. It is empty for the last one.
	Next string `json:"next,omitempty"`
}

// RestoreChunk returns the Data of a BackupChunk to the cluster. Number counts from 0.
type RestoreChunk struct {
	Node   string `json:"node"`
	Number uint64 `json:"number"`
	Data   []byte `json:"data"`
	Last   bool   `json:"last"`
}

// RestoreRequest asks for the plan of a restore from Backup. To apply it, Uploads is that of the plan, after all were sent.
type RestoreRequest struct {
	Change  ChangeRequest `json:"change"`
	Backup  Backup        `json:"backup"`
	Uploads []BackupGroup `json:"uploads,omitempty"`
}

// RestorePlan describes a restore from a backup.
type RestorePlan struct {
	Plan ChangePlan `json:"plan"`
	// Uploads names the groups that continue from the backup, and the node that must receive each.
	Uploads []BackupGroup `json:"uploads"`
}

// SalvageRequest copies one page of a node's kept copies into Bucket, which must be absent or an administrator's. Cursor is empty, or the Next of a report.
type SalvageRequest struct {
	Bucket string `json:"bucket"`
	Node   string `json:"node"`
	Cursor string `json:"cursor,omitempty"`
}

// SalvageReport describes one page. Next is empty after the node's last one.
type SalvageReport struct {
	CopyCount    int64  `json:"copy_count"`
	CreatedCount int64  `json:"created_count"`
	DamagedCount int64  `json:"damaged_count"`
	Next         string `json:"next,omitempty"`
}
