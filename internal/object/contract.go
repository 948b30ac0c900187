// Package object is the write and read protocol over the metadata shards and the blob stores.
package object

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// Definitive errors, besides metadata.ErrNoSuchKey, ErrPreconditionFailed and ErrNoSuchUpload.
var (
	ErrNoSuchBucket   = errors.New("bucket does not exist")
	ErrBucketExists   = errors.New("bucket already exists")
	ErrBucketNotEmpty = errors.New("bucket is not empty")
	// ErrBucketReplaced means that the name now belongs to another bucket. The caller resolves and
	// authorizes the name again. For a write, the body has been consumed.
	ErrBucketReplaced = errors.New("bucket was deleted and created again")
)

// Service bounds each wait for the cluster, so that a caller that cannot be
// served gets a transient error (rpc.IsTransient) with the cause within 10 s.
type Service struct {
	Member   *cluster.Member
	Metadata *metadata.Client
	Blobs    *blob.Client
}

func NewService(member *cluster.Member, records *metadata.Client, blobs *blob.Client, logger *slog.Logger) *Service {
	panic("unimplemented")
}

// RefreshMap is Member.RefreshMap with the service's timeout.
func (s *Service) RefreshMap(ctx context.Context) (*cluster.Map, error) { panic("unimplemented") }

// ResolveBucket returns the cached bucket; it refreshes the map before it returns ErrNoSuchBucket.
func (s *Service) ResolveBucket(ctx context.Context, name string) (*clusterpb.Bucket, error) {
	panic("unimplemented")
}
func (s *Service) CreateBucket(ctx context.Context, name string, ownerID uint64) (*clusterpb.Bucket, error) {
	panic("unimplemented")
}
func (s *Service) DeleteBucket(ctx context.Context, bucket *clusterpb.Bucket) error {
	panic("unimplemented")
}

// WithBucket runs call, and runs it again with a newer generation while it returns metadata.ErrStaleBucket.
func (s *Service) WithBucket(ctx context.Context, bucket *clusterpb.Bucket, call func(context.Context, *metadatapb.BucketRef) error) error {
	panic("unimplemented")
}

// WriteOptions configure a Writer.
type WriteOptions struct {
	// SizeHint is the expected size, or -1.
	SizeHint int64
	// LocalCopy places one copy on this node.
	LocalCopy bool
}

// Writer stores one new blob for a key, in constant memory. Nothing is visible before a Commit method.
// It implements io.Writer and io.ReaderFrom; ReadFrom returns the reader's errors unchanged.
type Writer struct{}

func (s *Service) NewWriter(ctx context.Context, bucket *clusterpb.Bucket, key string, options WriteOptions) *Writer {
	panic("unimplemented")
}

// NewPartWriter returns a Writer that places its blob beside the upload's other parts.
func (s *Service) NewPartWriter(ctx context.Context, bucket *clusterpb.Bucket, upload *metadatapb.Upload, sizeHint int64) *Writer {
	panic("unimplemented")
}
func (w *Writer) Write(data []byte) (int, error)           { panic("unimplemented") }
func (w *Writer) ReadFrom(reader io.Reader) (int64, error) { panic("unimplemented") }

// Digest summarizes a Writer's bytes.
type Digest struct {
	Size int64
	MD5  []byte
	// Checksum is the CRC-64/NVME.
	Checksum uint64
}

// Finish ends the input and returns its digest, for the caller to verify before it commits.
func (w *Writer) Finish() Digest { panic("unimplemented") }

// CommitObject makes the bytes durable in both sites and then makes them the key's current version.
func (w *Writer) CommitObject(attributes *metadatapb.Attributes, condition *metadatapb.Condition) (*metadatapb.Object, error) {
	panic("unimplemented")
}

// CommitPart is CommitObject for a Writer from NewPartWriter.
func (w *Writer) CommitPart(number uint32, checksum *metadatapb.ClientChecksum) (*metadatapb.Part, error) {
	panic("unimplemented")
}

// CommitResult commits the bytes as a task's output together with result, and sets result's output key. It returns
// the committed output. With metadata.ErrResultExists it returns the winning row. After a transient error it may be called again.
func (w *Writer) CommitResult(attributes *metadatapb.Attributes, result *metadatapb.TaskResult) (output *metadatapb.Object, winner *metadatapb.TaskResult, err error) {
	panic("unimplemented")
}

// Close releases the Writer, and discards its bytes unless a commit was attempted.
func (w *Writer) Close() { panic("unimplemented") }

func (s *Service) GetObject(ctx context.Context, bucket *clusterpb.Bucket, key string) (*metadatapb.Object, error) {
	panic("unimplemented")
}

// OpenObject looks key up, calls selectRange and opens that range. It repeats these steps if the version is
// collected in between. An error of selectRange is returned unchanged. The reader implements io.WriterTo.
func (s *Service) OpenObject(ctx context.Context, bucket *clusterpb.Bucket, key string, selectRange func(*metadatapb.Object) (offset, length int64, err error)) (*metadatapb.Object, io.ReadCloser, error) {
	panic("unimplemented")
}

// ListConfirmedCopies returns the nodes that confirm that they hold their copy of object.
func (s *Service) ListConfirmedCopies(ctx context.Context, object *metadatapb.Object) []*clusterpb.Node {
	panic("unimplemented")
}

// CopyRequest describes a server-side copy.
type CopyRequest struct {
	SourceBucket, Bucket *clusterpb.Bucket
	SourceKey, Key       string
	// Prepare checks the source version and returns the attributes of the new object.
	Prepare   func(source *metadatapb.Object) (*metadatapb.Attributes, error)
	Condition *metadatapb.Condition
}

// CopyObject makes a new blob on the source's nodes. The new object keeps the source's ETag.
func (s *Service) CopyObject(ctx context.Context, request CopyRequest) (*metadatapb.Object, error) {
	panic("unimplemented")
}
func (s *Service) DeleteObject(ctx context.Context, bucket *clusterpb.Bucket, key string, condition *metadatapb.Condition) error {
	panic("unimplemented")
}
func (s *Service) SetObjectTags(ctx context.Context, bucket *clusterpb.Bucket, key string, tags []*metadatapb.Pair) error {
	panic("unimplemented")
}
func (s *Service) ListObjects(ctx context.Context, bucket *clusterpb.Bucket, options metadata.ListOptions) (*metadata.Listing, error) {
	panic("unimplemented")
}
func (s *Service) CreateUpload(ctx context.Context, bucket *clusterpb.Bucket, key string, attributes *metadatapb.Attributes) (*metadatapb.Upload, error) {
	panic("unimplemented")
}
func (s *Service) GetUpload(ctx context.Context, bucket *clusterpb.Bucket, key, uploadID string, withParts bool) (*metadata.UploadState, error) {
	panic("unimplemented")
}
func (s *Service) AbortUpload(ctx context.Context, bucket *clusterpb.Bucket, key, uploadID string) error {
	panic("unimplemented")
}
func (s *Service) ListUploads(ctx context.Context, bucket *clusterpb.Bucket, prefix, afterKey, afterID string, limit int) ([]*metadatapb.Upload, bool, error) {
	panic("unimplemented")
}

// CompleteRequest describes the completion of a multipart upload.
type CompleteRequest struct {
	Bucket        *clusterpb.Bucket
	Key, UploadID string
	// SelectParts validates the client's part list against the stored parts, and returns the parts of
	// the object and its attributes. It may run more than once. Its error is returned unchanged.
	SelectParts func(upload *metadatapb.Upload, stored []*metadatapb.Part) ([]*metadatapb.Part, *metadatapb.Attributes, error)
	Condition   *metadatapb.Condition
}

// CompleteUpload commits the object. If the upload is already complete it returns the object of that
// completion, which the caller compares with the client's part list. Re-homing parts can take minutes.
func (s *Service) CompleteUpload(ctx context.Context, request CompleteRequest) (*metadatapb.Object, error) {
	panic("unimplemented")
}
