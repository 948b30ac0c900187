package api

import (
	"fmt"
	"time"
)

// ObjectStatus describes the current version of an object.
type ObjectStatus struct {
	Size int64  `json:"size"`
	ETag string `json:"etag"`
	// Checksum is FormatChecksum of the whole object.
	Checksum   string    `json:"checksum"`
	Version    string    `json:"version"`
	ModifiedAt time.Time `json:"modified_at"`
	// Copies lists only the copies that their nodes confirm.
	Copies []Copy `json:"copies"`
	// Inline is set if the bytes lie in the object's record. Copies then lists metadata nodes.
	Inline     bool        `json:"inline,omitempty"`
	Provenance *Provenance `json:"provenance,omitempty"`
}

// MaxConfirmedKeyCount is the limit of ConfirmationRequest.Keys.
const MaxConfirmedKeyCount = 1000

// ConfirmationRequest names keys of one bucket.
type ConfirmationRequest struct {
	Bucket string   `json:"bucket"`
	Keys   []string `json:"keys"`
}

// ConfirmedObjects lists those of the requested objects that the caller may read, and of which a node confirms a copy.
type ConfirmedObjects struct {
	Objects []ConfirmedObject `json:"objects"`
}

// ConfirmedObject describes the current version of a key.
type ConfirmedObject struct {
	// Index is that of the key in the request.
	Index int    `json:"index"`
	Size  int64  `json:"size"`
	ETag  string `json:"etag"`
}

// Copy locates one stored copy of an object.
type Copy struct {
	Site string `json:"site"`
	Node string `json:"node"`
}

// Provenance names the task that wrote an object.
type Provenance struct {
	JobID        string `json:"job_id"`
	Phase        int    `json:"phase"`
	Input        string `json:"input,omitempty"`
	InputVersion string `json:"input_version,omitempty"`
	// Commands holds each phase's command, up to 1 KiB in all. Only the submitter and administrators receive it and the fields below.
	Image       string         `json:"image,omitempty"`
	Commands    []string       `json:"commands,omitempty"`
	Init        string         `json:"init,omitempty"`
	Environment []string       `json:"env,omitempty"`
	Assets      []AssetVersion `json:"assets,omitempty"`
	Sidecars    []string       `json:"sidecars,omitempty"`
	Limits      *Limits        `json:"limits,omitempty"`
	SplitBytes  int64          `json:"split_bytes,omitempty"`
	RecordLines int            `json:"record_lines,omitempty"`
	SplitFormat SplitFormat    `json:"split_format,omitempty"`
	NoHeader    bool           `json:"no_header,omitempty"`
	HeaderLines int            `json:"header_lines,omitempty"`
}

// AssetVersion describes an asset as a job saw it.
type AssetVersion struct {
	URL string `json:"url"`
	// Digest covers the bytes, and in a directory the relative paths.
	Digest string `json:"digest"`
	// Version is empty for a directory.
	Version string `json:"version,omitempty"`
}

// UserBucket names the user's own bucket, which holds default job outputs and uploaded assets.
type UserBucket struct {
	Name string `json:"name"`
}

// ChecksumPrefix precedes the 16 hexadecimal digits of a checksum.
const ChecksumPrefix = "crc64nvme:"

// FormatChecksum returns the API's form of a CRC-64/NVME.
func FormatChecksum(sum uint64) string { return fmt.Sprintf("%s%016x", ChecksumPrefix, sum) }

// MaxRetentionDays bounds a bucket's default retention.
const MaxRetentionDays = 36_500
