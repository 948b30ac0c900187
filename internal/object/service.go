// Package object is the write and read protocol over the metadata shards and
// the blob stores. Gateways, jobs and maintenance all go through it.
//
// A write opens a ticket in the key's shard, makes copies named by that ticket
// durable in every data site, and then commits the record. While the ticket is
// open the copies cannot be collected; once it is closed without a commit, the
// shard can prove that they are orphans. So a write that fails at any step
// needs no cleanup for safety, and its own deletes only return space sooner.
//
// A small unconditional write stages its record while the copies travel (chain.go), and is
// confirmed once both are durable. After any deviation it aborts the staged
// record and commits as above, under the same ticket.
//
// A read gets the record, then the bytes. If the version is collected in
// between, it starts again.
package object

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/checksum/md5lanes"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/retry"
)

const (
	// RequestTimeout bounds a request's wait for the cluster, and leaves time to answer within 10 s.
	RequestTimeout = 8 * time.Second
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
	// TemporaryDirectory takes the temporary files of the node's requests and jobs. If it is empty, the system's does.
	TemporaryDirectory string

	usage        *usageTracker
	logger       *slog.Logger
	storeLatency latencyEstimate
	storeWindow  storeWindow
	hedgeBudget  retry.Budget
	batcher      *copyBatcher
	hasher       md5lanes.Hasher
	// nodeIncarnations maps each node that was sent a small copy to the incarnation in its heartbeats at that time.
	nodeIncarnations sync.Map
	// bucketIDCheckTime is the end of the last successful skipUsedBucketIDs.
	bucketIDCheckTime atomic.Pointer[time.Time]
}

// NewService returns a service over a node's clients.
func NewService(member *cluster.Member, records *metadata.Client, blobs *blob.Client, logger *slog.Logger) *Service {
	return &Service{Member: member, Metadata: records, Blobs: blobs, usage: newUsageTracker(), batcher: newCopyBatcher(), logger: logger}
}

// RefreshMap is Member.RefreshMap with the service's timeout.
func (s *Service) RefreshMap(ctx context.Context) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	return s.Member.RefreshMap(ctx)
}
