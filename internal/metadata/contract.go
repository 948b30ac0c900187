// Package metadata is the sharded record store: state machine, server and client.
package metadata

import (
	"context"
	"errors"
	"log/slog"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// Definitive rejections: the request was not applied and never will be.
var (
	// ErrStaleBucket leaves the ticket usable for a retry with a newer generation.
	ErrStaleBucket        = errors.New("bucket generation is fenced")
	ErrNoSuchKey          = errors.New("key does not exist")
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrNoSuchUpload       = errors.New("multipart upload does not exist")
	ErrPartChanged        = errors.New("part was replaced during completion")
	ErrNoSuchSnapshot     = errors.New("snapshot does not exist")
	ErrNoSuchJob          = errors.New("job does not exist")
	ErrJobRevision        = errors.New("job revision does not match")
	ErrJobClosed          = errors.New("job is not open")
	ErrResultExists       = errors.New("task already has a result")
)

// Server runs the shard replicas that the cluster map assigns to this node.
type Server struct{}

func NewServer(host *consensus.Host, member *cluster.Member, logger *slog.Logger) (*Server, error) {
	panic("unimplemented")
}
func (s *Server) Close() { panic("unimplemented") }

// Client is one writer incarnation. It batches concurrent requests by shard, and resends through
// failovers until ctx ends. Mutations apply at most once and are durable in both sites on success.
// Reads are linearizable. A transient error (rpc.IsTransient) leaves the outcome unknown.
type Client struct{}

func NewClient(member *cluster.Member, logger *slog.Logger) *Client { panic("unimplemented") }
func (c *Client) Close()                                            { panic("unimplemented") }

// ComputeShard hashes the bucket ID and the whole key.
func (c *Client) ComputeShard(bucketID uint64, key string) uint32 { panic("unimplemented") }

// Ticket is an open write. Until Close, the shard does not treat copies named ID as orphans.
// One ticket carries one mutation; after a transient error the same mutation may be sent again.
type Ticket struct {
	ID *blobpb.WriteID
}

// OpenTicket allocates a write ID without I/O. A ticket may stay open for hours.
func (c *Client) OpenTicket(shard uint32) *Ticket { panic("unimplemented") }

// Close lets the writer's low-water mark pass the ticket. It is idempotent.
func (t *Ticket) Close() { panic("unimplemented") }

// PutObject makes object the key's current version. If the condition fails, the shard queues the
// blob's deletion and the error is ErrPreconditionFailed, or ErrNoSuchKey for If-Match on an absent key.
func (c *Client) PutObject(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, object *metadatapb.Object, condition *metadatapb.Condition) error {
	panic("unimplemented")
}

// DeleteObject succeeds for an absent key unless condition names an ETag.
func (c *Client) DeleteObject(ctx context.Context, bucket *metadatapb.BucketRef, key string, condition *metadatapb.Condition) error {
	panic("unimplemented")
}

func (c *Client) SetObjectTags(ctx context.Context, bucket *metadatapb.BucketRef, key string, tags []*metadatapb.Pair) error {
	panic("unimplemented")
}

func (c *Client) GetObject(ctx context.Context, bucket *metadatapb.BucketRef, key string) (*metadatapb.Object, error) {
	panic("unimplemented")
}

// ListOptions select one page of a listing. As in S3, a common prefix counts toward
// Limit, and one that is not greater than StartAfter is left out.
type ListOptions struct {
	Prefix, Delimiter, StartAfter string
	Limit                         int
}

// Listing is one page, merged over all shards. Objects have no copies and no attributes.
type Listing struct {
	Objects        []*metadatapb.Object
	CommonPrefixes []string
	Truncated      bool
	// NextStartAfter is the last key or common prefix of the page.
	NextStartAfter string
}

func (c *Client) ListObjects(ctx context.Context, bucket *metadatapb.BucketRef, options ListOptions) (*Listing, error) {
	panic("unimplemented")
}

// FenceBucket makes every shard reject bucket.Generation and older ones, and reports whether all shards hold no object of it.
func (c *Client) FenceBucket(ctx context.Context, bucket *metadatapb.BucketRef) (empty bool, err error) {
	panic("unimplemented")
}

// DeletePrefix deletes every object and upload under prefix in all shards, in bounded entries. It ignores fences.
func (c *Client) DeletePrefix(ctx context.Context, bucketID uint64, prefix string) error {
	panic("unimplemented")
}

func (c *Client) CreateUpload(ctx context.Context, bucket *metadatapb.BucketRef, upload *metadatapb.Upload) error {
	panic("unimplemented")
}

// UploadState is an upload with its parts in order, or the outcome of its completion.
type UploadState struct {
	Upload *metadatapb.Upload
	Parts  []*metadatapb.Part
	// Completed is set, alone, if the upload has been completed: the object as it was committed then.
	Completed *metadatapb.Object
}

func (c *Client) GetUpload(ctx context.Context, bucket *metadatapb.BucketRef, key, uploadID string, withParts bool) (*UploadState, error) {
	panic("unimplemented")
}

// PutPart adds or replaces a part, and sets the upload's nodes to those of the part's copies.
func (c *Client) PutPart(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, key, uploadID string, part *metadatapb.Part) error {
	panic("unimplemented")
}

// CompleteUpload commits object, whose blob is a new one composed from parts, and unlinks all parts. It fails with
// ErrPartChanged unless each of parts still has its blob ID. If the upload is already complete it changes nothing
// and returns the earlier object.
func (c *Client) CompleteUpload(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, uploadID string, parts []*metadatapb.Part, object *metadatapb.Object, condition *metadatapb.Condition) (*metadatapb.Object, error) {
	panic("unimplemented")
}

func (c *Client) AbortUpload(ctx context.Context, bucket *metadatapb.BucketRef, key, uploadID string) error {
	panic("unimplemented")
}

// ListUploads returns open uploads in (key, ID) order. An empty afterID skips all of afterKey.
func (c *Client) ListUploads(ctx context.Context, bucket *metadatapb.BucketRef, prefix, afterKey, afterID string, limit int) (uploads []*metadatapb.Upload, truncated bool, err error) {
	panic("unimplemented")
}

// SnapshotRequest describes a snapshot. The ID is new for each call. Keys may number millions.
type SnapshotRequest struct {
	ID        string
	Selectors []*metadatapb.Selector
	Keys      []*metadatapb.NamedKey
	// OpenJobID, if set, is opened in every shard by the same entries.
	OpenJobID string
}

// Snapshot is a set of pins, one in each shard.
type Snapshot struct {
	ID string
	// Indexes holds each shard's pinned log index.
	Indexes []uint64
	// SelectorMatched reports for each selector whether it matches any object. Only PinSnapshot sets it.
	SelectorMatched []bool
}

// PinSnapshot pins the selected objects as they stood at one instant during the call.
func (c *Client) PinSnapshot(ctx context.Context, request SnapshotRequest) (*Snapshot, error) {
	panic("unimplemented")
}

// ScanSnapshot streams one shard's pinned objects and absent named keys, each once, in (bucket ID, key) order.
func (c *Client) ScanSnapshot(ctx context.Context, snapshot *Snapshot, shard uint32, visit func(page []*metadatapb.PinnedObject) error) error {
	panic("unimplemented")
}

// GetPinnedObjects returns one entry for each key, in order, with the current locations of its copies.
func (c *Client) GetPinnedObjects(ctx context.Context, snapshot *Snapshot, keys []*metadatapb.NamedKey) ([]*metadatapb.PinnedObject, error) {
	panic("unimplemented")
}

// ReleaseSnapshot removes the pins and unlinks the versions that only they retained. It is idempotent.
func (c *Client) ReleaseSnapshot(ctx context.Context, id string) error { panic("unimplemented") }

// PutJob creates the job if job.Revision is 0, and otherwise replaces that revision. It returns the new revision or ErrJobRevision.
func (c *Client) PutJob(ctx context.Context, job *metadatapb.Job) (uint64, error) {
	panic("unimplemented")
}

func (c *Client) GetJob(ctx context.Context, id string) (*metadatapb.Job, error) {
	panic("unimplemented")
}

// ListJobs returns the jobs of ownerID, or of all users if it is 0.
func (c *Client) ListJobs(ctx context.Context, ownerID uint64, activeOnly bool) ([]*metadatapb.Job, error) {
	panic("unimplemented")
}

// DeleteJob removes the job's result rows from every shard and then its record.
func (c *Client) DeleteJob(ctx context.Context, id string) error { panic("unimplemented") }

// OpenJob lets every shard accept the job's results. A closed job stays closed.
func (c *Client) OpenJob(ctx context.Context, id string) error { panic("unimplemented") }

// PhaseCounts counts the result rows of one phase.
type PhaseCounts struct{ Succeeded, Failed int64 }

// CloseJob makes every shard reject further results, and returns the final counts by phase. It is idempotent.
func (c *Client) CloseJob(ctx context.Context, id string) (map[uint32]PhaseCounts, error) {
	panic("unimplemented")
}

// CountResults returns the current counts by phase, without a scan.
func (c *Client) CountResults(ctx context.Context, id string) (map[uint32]PhaseCounts, error) {
	panic("unimplemented")
}

// CommitResult writes result and, unless output is nil, the output's record in one entry. If the error is
// ErrResultExists or ErrJobClosed, the shard queues the output's deletion. With ErrResultExists it returns the winning row.
func (c *Client) CommitResult(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, result *metadatapb.TaskResult, output *metadatapb.Object) (winner *metadatapb.TaskResult, err error) {
	panic("unimplemented")
}

// ScanResults streams a phase's rows in task order, merged over all shards, in bounded memory.
func (c *Client) ScanResults(ctx context.Context, jobID string, phase uint32, withOutputs bool, visit func(page []*metadatapb.TaskResult) error) error {
	panic("unimplemented")
}
