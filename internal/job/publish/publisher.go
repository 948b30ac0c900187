package publish

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// maxConcurrentRequestCount bounds the requests in flight for single files of a job.
const maxConcurrentRequestCount = 256

// ErrUnpublishable means that a file of a committed result cannot become visible, so the job must fail.
var ErrUnpublishable = errors.New("cannot publish a file of a committed result")

// Publisher makes the staged files of one job visible. Only the job's scheduler has one. It is safe for concurrent use.
type Publisher struct {
	objects *object.Service
	plan    *jobpb.Plan
	epoch   uint64
	// pinOwnerID is set in a retry. predecessors has the IDs of the jobs over that snapshot that are known to have failed.
	pinOwnerID   string
	predecessors sync.Map
	// retry repeats a request while its error is transient.
	retry    func(request func() error) error
	requests *semaphore.Weighted
	// A link never waits behind a reservation, which may wait for a snapshot that waits for the link.
	reservations, links *roundCombiner
	// publicationSum covers the files that the shards have recorded as published.
	publicationSum atomic.Uint64

	mutex sync.Mutex
	// lockedKeys orders the job's own publications, which could otherwise keep taking some of each other's keys.
	// It has their hashes, so a collision only makes a publication wait.
	lockedKeys map[uint64]bool
	// reusedKeys are those of the files that were reused in place. Their provenance names another job.
	reusedKeys map[string]bool
	// heldSince is when a snapshot first refused a reservation. It is zero after a batch that none has refused.
	heldSince time.Time
	// staleWriterIDs has the jobs of the files that DescribeStaleFiles must report, by name.
	staleWriterIDs map[string]string

	sourceMutex wait.Mutex
	// inputByGroup is the result of listGroupInputs for groupInputStage.
	groupInputStage uint32
	inputByGroup    map[string]string
	// checksumByKeyHash is the result of listEarlierStageChecksums for checksumStage.
	checksumStage     uint32
	checksumByKeyHash map[uint64]uint64

	// ResolveEarlierFiles sets these two for DescribeStaleFiles. interruption wraps errInterrupted.
	current      *currentFiles
	interruption error
}

// NewPublisher returns the Publisher of the scheduler that has claimed record.
func NewPublisher(objects *object.Service, record *jobpb.Record, retry func(request func() error) error) *Publisher {
	p := &Publisher{
		objects: objects, plan: record.Plan, epoch: record.Epoch, pinOwnerID: record.PinOwnerId, retry: retry,
		requests:   semaphore.NewWeighted(maxConcurrentRequestCount),
		lockedKeys: map[uint64]bool{}, reusedKeys: map[string]bool{}, staleWriterIDs: map[string]string{},
	}
	p.reservations = newRoundCombiner(maxReservationRoundCount, objects.Metadata.GetShardCount(), p.reserveRound)
	p.links = newRoundCombiner(maxLinkRoundCount, objects.Metadata.GetShardCount(), p.linkRound)
	return p
}

// GetPublicationSum returns what metadata.Client.SumPublications must return for the results so far.
func (p *Publisher) GetPublicationSum() uint64 { return p.publicationSum.Load() }

// Publication is the files of one result. It is reserved, and then linked, released or discarded.
// The methods of Publisher take publications of one stage. A job has up to 50,000 at once, so they stay small.
type Publication struct {
	// Reserve sets at most one of these three. Failure must be committed in place of the result.
	Failure *jobpb.Failure
	// WaitingReason says why a later reservation may succeed.
	WaitingReason string
	// IsLost means that a staged file is gone, so the task must run again.
	IsLost bool

	plan   *jobpb.Plan
	rowKey []byte
	stage  uint32
	// These four are as in the jobpb.Result.
	formatVersion uint32
	row           *jobpb.Row
	group         *string
	inputVersion  string

	files []*targetFile
	// writers are the encoded reports that node has sent for the files that are unlinked.
	writers       [][]byte
	node          rpc.NodeID
	hasLockedKeys bool
	// mayHaveReservations is set from the first request for them until their release.
	mayHaveReservations bool
	quota               object.QuotaReservation

	// These two save the usual task, which has one file, two allocations.
	firstFile        targetFile
	firstFilePointer [1]*targetFile
}

var keyHashSeed = maphash.MakeSeed()

// targetFile is a file of a publication, and its key.
type targetFile struct {
	*jobpb.OutputFile
	FileLocation
	keyHash     uint64
	publication *Publication
	// unlinked is an element of UnlinkedFiles.Files, or nil if the file's node has staged it.
	unlinked []byte
	// checkTarget sets condition and attributes. They are nil after assumeFreeTarget.
	condition  *metadatapb.Condition
	attributes *metadatapb.Attributes
	// reserveKeys sets siblings and sources. Either may be nil.
	siblings *metadatapb.Siblings
	sources  *fileSources
}

// isStaged is false for a file that was reused in place.
func (f *targetFile) isStaged() bool { return f.StagedId != "" }

// IsReserved reports, after Reserve, whether the result may be committed.
func (p *Publication) IsReserved() bool {
	return p.Failure == nil && p.WaitingReason == "" && !p.IsLost
}

// NewPublication returns nil if the result, given by its body, has no files that become visible. It aliases its arguments.
func (p *Publisher) NewPublication(stage uint32, rowKey, body []byte) (*Publication, error) {
	var result jobpb.Result
	err := jobresult.DecodeBodyInto(&result, p.plan.Id, body)
	if err != nil || len(result.Files) == 0 || KeepsFilesHidden(p.plan, stage) {
		return nil, err
	}
	return newPublication(p.plan, stage, rowKey, &result), nil
}

func newPublication(plan *jobpb.Plan, stage uint32, rowKey []byte, result *jobpb.Result) *Publication {
	publication := &Publication{
		plan: plan, stage: stage, rowKey: rowKey, formatVersion: result.FormatVersion,
		row: result.Row, group: result.Group, inputVersion: result.InputVersion,
	}
	publication.files = publication.firstFilePointer[:0]
	for index, file := range result.Files {
		target := &publication.firstFile
		if index > 0 {
			target = new(targetFile)
		}
		location := GetFileLocation(plan, stage, rowKey, file)
		*target = targetFile{OutputFile: file, FileLocation: location, keyHash: maphash.String(keyHashSeed, location.Key), publication: publication}
		publication.files = append(publication.files, target)
	}
	return publication
}

// getTaskKey identifies the task within its stage, in any job.
func (p *Publication) getTaskKey() string {
	if p.stage == 0 {
		return jobplan.GetReuseKey(p.rowKey, p.row)
	}
	return p.getTaskName()
}

// getTaskName describes the task in a provenance. Identical rows have one name.
func (p *Publication) getTaskName() string {
	switch {
	case p.stage == 0:
		return jobplan.DescribeInput(p.rowKey, p.row)
	case !jobplan.HasGroups(p.plan, p.stage):
		return string(p.rowKey)
	case p.group == nil:
		return ""
	}
	return *p.group
}

// fillProvenance replaces origin by that of the files, and returns it.
func (p *Publication) fillProvenance(origin *metadatapb.Provenance) *metadatapb.Provenance {
	*origin = metadatapb.Provenance{
		JobId: p.plan.Id, Phase: jobplan.GetLastPhase(p.plan, p.stage), SubmitterId: p.plan.OwnerId, InputVersion: p.inputVersion,
	}
	if p.stage == 0 {
		origin.InputUrl = p.getTaskName()
	} else if jobplan.HasGroups(p.plan, p.stage) {
		origin.Group = p.getTaskName()
	}
	return origin
}

func (p *Publication) newProvenance() *metadatapb.Provenance {
	return p.fillProvenance(new(metadatapb.Provenance))
}

func listFiles(publications []*Publication) []*targetFile {
	files := make([]*targetFile, 0, len(publications))
	for _, publication := range publications {
		files = append(files, publication.files...)
	}
	return files
}

func listStagedFiles(publications []*Publication) []*targetFile {
	return slices.DeleteFunc(listFiles(publications), func(file *targetFile) bool { return !file.isStaged() })
}

func selectPublications(publications []*Publication, isSelected func(*Publication) bool) []*Publication {
	return slices.DeleteFunc(slices.Clone(publications), func(p *Publication) bool { return !isSelected(p) })
}

// visitFiles calls visit for each file, again after a transient error, until one call fails.
func (p *Publisher) visitFiles(ctx context.Context, files []*targetFile, visit func(*targetFile) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequestCount)
	for _, file := range files {
		group.Go(func() error {
			if err := p.requests.Acquire(ctx, 1); err != nil {
				return err
			}
			defer p.requests.Release(1)
			return p.retry(func() error { return visit(file) })
		})
	}
	return group.Wait()
}

// newFileBatch returns the request for files, which are staged and at least one, and the latest known state of their bucket.
// Unless it is nil, addFields completes each file's key and ID. What it adds must stay valid until its next call.
func (p *Publisher) newFileBatch(
	files []*targetFile, addFields func(*targetFile, *metadatapb.StagedFile),
) (*metadata.FileBatch, *clusterpb.Bucket) {
	stage, bucket := files[0].publication.stage, files[0].Bucket
	staging := getStagedLocation(p.plan, stage, &jobpb.OutputFile{})
	batch := &metadata.FileBatch{Header: &metadatapb.FileBatch{
		JobId: p.plan.Id, Phase: stage, Epoch: p.epoch, StagingBucketId: staging.Bucket.Id, StagingPrefix: staging.Key,
	}}
	var staged metadatapb.StagedFile
	batch.FileCount, batch.GetFile = len(files), func(index int) *metadatapb.StagedFile {
		if staged = (metadatapb.StagedFile{Key: files[index].Key, Id: files[index].StagedId}); addFields != nil {
			addFields(files[index], &staged)
		}
		return &staged
	}
	if current := p.objects.Member.GetMap().GetBucketByID(bucket.Id); current.GetGeneration() > bucket.Generation {
		bucket = current
	}
	return batch, bucket
}

type fileBatchCall func(context.Context, *metadatapb.BucketRef, *metadata.FileBatch) (rejections []error, err error)

func (p *Publisher) sendFileBatch(
	ctx context.Context, bucket *clusterpb.Bucket, batch *metadata.FileBatch, call fileBatchCall,
) (rejections []error, err error) {
	err = p.retry(func() error {
		return p.objects.WithBucket(ctx, bucket, func(ctx context.Context, reference *metadatapb.BucketRef) (err error) {
			rejections, err = call(ctx, reference, batch)
			return err
		})
	})
	return rejections, err
}

// Link follows the commit of the results, and is repeated by each successor.
// Its error is ctx's, ErrJobRevision if there is a successor, or ErrUnpublishable after a restore or an upgrade.
func (p *Publisher) Link(ctx context.Context, publications []*Publication) error {
	return p.links.joinRound(ctx, publications)
}

func (p *Publisher) linkRound(ctx context.Context, publications []*Publication) error {
	isOld := func(publication *Publication) bool { return publication.formatVersion < format.Version4 }
	err := p.linkFiles(ctx, listStagedFiles(slices.DeleteFunc(slices.Clone(publications), isOld)))
	if err == nil {
		err = p.copyOldFiles(ctx, listStagedFiles(selectPublications(publications, isOld)))
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	for _, file := range listFiles(publications) {
		if !file.isStaged() {
			p.reusedKeys[file.Key] = true
		} else if file.publication.formatVersion >= format.Version3 {
			p.publicationSum.Add(checksum.Compute([]byte(file.StagedId)))
		}
	}
	p.mutex.Unlock()
	p.endPublications(publications)
	return nil
}

func (p *Publisher) linkFiles(ctx context.Context, files []*targetFile) error {
	if len(files) == 0 {
		return nil
	}
	batch, bucket := p.newFileBatch(files, nil)
	rejections, err := p.sendFileBatch(ctx, bucket, batch, p.objects.Metadata.LinkFiles)
	if shuffle.IsBucketDeleted(err) {
		return nil // A bucket with a reservation is not empty, so a predecessor has linked all files.
	}
	if index := slices.IndexFunc(rejections, func(rejection error) bool { return rejection != nil }); index >= 0 {
		return fmt.Errorf("%w: a restore of the metadata has undone %s; submit the job again",
			ErrUnpublishable, files[index].FileLocation)
	}
	return err
}

// Release ends the publications' reservations, and leaves their files staged.
func (p *Publisher) Release(ctx context.Context, publications []*Publication) error {
	reserving := selectPublications(publications, func(other *Publication) bool { return other.mayHaveReservations })
	err := p.releaseFiles(ctx, listStagedFiles(reserving), false)
	p.endPublications(publications)
	return err
}

// Discard is Release for results that will never be committed. It deletes their staged files.
func (p *Publisher) Discard(ctx context.Context, publications []*Publication) error {
	err := p.releaseFiles(ctx, listStagedFiles(publications), true)
	p.endPublications(publications)
	return err
}

func (p *Publisher) releaseFiles(ctx context.Context, files []*targetFile, deletesStagedObjects bool) error {
	if len(files) == 0 {
		return nil
	}
	batch, bucket := p.newFileBatch(files, nil)
	if deletesStagedObjects {
		batch, bucket = p.newFileBatchWithBlobs(files, nil)
	}
	batch.Header.DeletesStagedObjects = deletesStagedObjects
	return p.retry(func() error { return p.objects.Metadata.ReleaseFiles(ctx, bucket.Id, batch) })
}

// ReleaseOldReservations follows a successor's Link of all the stage's committed results.
func (p *Publisher) ReleaseOldReservations(ctx context.Context, stage uint32) error {
	return p.retry(func() error { return p.objects.Metadata.ReleaseOldReservations(ctx, p.plan.Id, stage, p.epoch) })
}

// endPublications frees what the publications hold in this process. It is idempotent.
func (p *Publisher) endPublications(publications []*Publication) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, publication := range publications {
		if p.objects.ReleaseQuota(publication.quota); publication.hasLockedKeys {
			for _, file := range publication.files {
				delete(p.lockedKeys, file.keyHash)
			}
		}
		publication.quota = object.QuotaReservation{}
		publication.hasLockedKeys, publication.mayHaveReservations = false, false
	}
}

// Abandon frees the quota of publications whose scheduler stops. Its successor ends their reservations.
func (p *Publisher) Abandon(publications []*Publication) { p.endPublications(publications) }
