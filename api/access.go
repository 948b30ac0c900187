package api

import "time"

// AccessKey describes a key without its secret.
type AccessKey struct {
	AccessKey string `json:"access_key"`
	User      string `json:"user"`
	// CreatedAt is omitted for the key that `mobula init` generated.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// Suspended is set from a recovery until an administrator resumes the key.
	Suspended bool `json:"suspended,omitempty"`
	// ReadOnly is set for a key that changes nothing.
	ReadOnly bool `json:"read_only,omitempty"`
}

// KeySelection has exactly one field.
type KeySelection struct {
	AccessKey string `json:"access_key,omitempty"`
	User      string `json:"user,omitempty"`
	All       bool   `json:"all,omitempty"`
}

// AccessKeyList lists keys by user and ID.
type AccessKeyList struct {
	Keys []AccessKey `json:"keys"`
}

// Group is a named set of users.
type Group struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

// GroupList lists groups by name.
type GroupList struct {
	Groups []Group `json:"groups"`
}

// Permissions of a grant. PermissionWrite includes PermissionRead.
const (
	PermissionRead  = "read"
	PermissionWrite = "write"
)

// Grant gives either User or Group a permission on the keys of Bucket that start with Prefix.
type Grant struct {
	Bucket string `json:"bucket"`
	// Prefix is empty or ends in a slash.
	Prefix     string `json:"prefix"`
	User       string `json:"user,omitempty"`
	Group      string `json:"group,omitempty"`
	Permission string `json:"permission"`
}

// GrantList lists grants by bucket and prefix.
type GrantList struct {
	Grants []Grant `json:"grants"`
}

// Unlimited removes a limit in a request that sets a Quota.
const Unlimited = -1

// Quota holds a user's limits. An omitted limit is unlimited in a reply, and stays unchanged in a request.
type Quota struct {
	StorageBytes *int64 `json:"storage_bytes,omitempty"`
	// TaskCount limits the user's concurrently running tasks in the whole cluster.
	TaskCount *int64 `json:"task_count,omitempty"`
}

// Usage is what the buckets of a user hold. An object counts once, however many copies it has.
type Usage struct {
	User  string `json:"user"`
	Quota Quota  `json:"quota"`
	// TotalBytes counts against the quota. It is the sum of the next three.
	TotalBytes  int64 `json:"total_bytes"`
	ObjectBytes int64 `json:"object_bytes"`
	// RetainedBytes are versions that are no longer current.
	RetainedBytes int64 `json:"retained_bytes"`
	// PartBytes are the parts of open uploads.
	PartBytes   int64 `json:"part_bytes"`
	ObjectCount int64 `json:"object_count"`
	// IntermediateBytes are the hidden outputs of the user's jobs. Those of ended jobs stay only while the quota has room for them.
	IntermediateBytes int64 `json:"intermediate_bytes"`
}

// UsageList lists usages by user.
type UsageList struct {
	Usages []Usage `json:"usages"`
}
