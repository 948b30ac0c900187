package api

import "time"

// Backup describes the snapshots of all Raft groups as of one instant.
type Backup struct {
	// ID is 16 hexadecimal digits.
	ID        string        `json:"id"`
	ClusterID string        `json:"cluster_id"`
	Time      time.Time     `json:"time"`
	Groups    []BackupGroup `json:"groups"`
}

// BackupGroup is one group's snapshot. Group 0 holds the cluster map, and group N+1 holds shard N.
type BackupGroup struct {
	Group uint32 `json:"group"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// Node has the snapshot during a backup, and receives it during a restore.
	Node string `json:"node"`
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
