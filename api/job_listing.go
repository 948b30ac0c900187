package api

import "time"

// MaxJobPageSize bounds the jobs of one reply.
const MaxJobPageSize = 10_000

// JobQuery has the parameters of a listing of jobs. Every field is optional.
type JobQuery struct {
	// State and Name select the jobs that have exactly these.
	State JobState
	Name  string
	// NewestFirst reverses the order, which is that of submission.
	NewestFirst bool
	// Limit is the size of a page. Without it, a listing of more than MaxJobPageSize jobs is refused.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

// A client stores each local asset below UploadedAssetPrefix and a SHA-256 digest in the user's own bucket. With the
// setting job-retention, one that no job names is deleted, but not before it is MinAssetRetention old. So a client
// writes an asset again before it uses one that is older than MaxUnrenewedAssetAge.
const (
	UploadedAssetPrefix  = "assets/"
	MinAssetRetention    = 7 * 24 * time.Hour
	MaxUnrenewedAssetAge = 3 * 24 * time.Hour
)
