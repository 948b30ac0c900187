package api

import "time"

// The default and the maximum of the records in one AuditReport.
const (
	DefaultAuditLimit = 1000
	MaxAuditLimit     = 10_000
)

// AuditRecord describes a change. With a Status of 499 or more, it may or may not have been applied.
type AuditRecord struct {
	Time      time.Time `json:"time"`
	User      string    `json:"user"`
	Operation string    `json:"operation"`
	Bucket    string    `json:"bucket,omitempty"`
	Key       string    `json:"key,omitempty"`
	Status    int       `json:"status"`
	// Detail is a version ID, or the path and body of a call of this API.
	Detail    string `json:"detail,omitempty"`
	RequestID string `json:"request_id"`
	Address   string `json:"address"`
	Gateway   string `json:"gateway"`
}

// AuditReport holds the newest matching records, oldest first.
type AuditReport struct {
	Records []AuditRecord `json:"records"`
	// Truncated is set if older records match too.
	Truncated bool `json:"truncated,omitempty"`
	// Warnings name the gateways whose records may be missing.
	Warnings []string `json:"warnings,omitempty"`
}

// BucketUsage is what a bucket holds. Its counts are those of Usage.
type BucketUsage struct {
	Bucket        string `json:"bucket"`
	Owner         string `json:"owner"`
	ObjectCount   int64  `json:"object_count"`
	TotalBytes    int64  `json:"total_bytes"`
	ObjectBytes   int64  `json:"object_bytes"`
	RetainedBytes int64  `json:"retained_bytes"`
	PartBytes     int64  `json:"part_bytes"`
}

// BucketUsageList lists buckets by name.
type BucketUsageList struct {
	Buckets []BucketUsage `json:"buckets"`
}

// CPUUsage is the CPU time of a user's jobs.
type CPUUsage struct {
	User       string  `json:"user"`
	JobCount   int64   `json:"job_count"`
	CPUSeconds float64 `json:"cpu_seconds"`
}

// CPUUsageList lists users by name.
type CPUUsageList struct {
	Users []CPUUsage `json:"users"`
}
