// Package publish stages the named files of tasks, and makes them objects.
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxConcurrentFileCount bounds the requests in flight for a job's files.
	maxConcurrentFileCount = 256
	// maxWithdrawnTaskCount bounds those that a job's record lists.
	maxWithdrawnTaskCount = 10_000
)

var errRacingWrite = fmt.Errorf("%s: another client wrote the key while its task was being committed; that object was kept, and the task's other files were withdrawn", api.OutputConflict)

// Publisher makes the staged files of one job visible. Only the job's scheduler has one, and it
// publishes the files of its predecessors' results first, so its memory knows every reservation of the job.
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
	// publicationSum covers the files of the job's results whose copies the shards have recorded.
	publicationSum atomic.Uint64

	mutex sync.Mutex
	// holders has the publication that holds each key. It ends when the key's object says which job wrote it.
	holders map[string]*Publication
	// failure describes the first file of a committed result that could not be published.
	failure string
	// withdrawnStages has the stage of each task whose files were withdrawn, by computeTaskHash.
	withdrawnStages map[uint64]uint32
}

// NewPublisher returns the Publisher of the scheduler that has claimed record. It is safe for concurrent use.
func NewPublisher(objects *object.Service, record *jobpb.Record, retry func(request func() error) error) *Publisher {
	return &Publisher{
		objects: objects, plan: record.Plan, epoch: record.Epoch, pinOwnerID: record.PinOwnerId, retry: retry,
		requests: semaphore.NewWeighted(maxConcurrentFileCount), holders: map[string]*Publication{}, withdrawnStages: map[uint64]uint32{},
	}
}

// newCondition requires that the key has etag, or is absent if that is empty, and that no successor has taken the job over.
// A scheduler that was paused would otherwise bring back the files that a user has deleted since the job's end.
func (p *Publisher) newCondition(etag string) *metadatapb.Condition {
	return &metadatapb.Condition{MustNotExist: etag == "", Etag: etag, JobId: p.plan.Id, JobEpoch: p.epoch}
}

// GetFailure returns why the job must fail although its tasks have succeeded, or "".
func (p *Publisher) GetFailure() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failure
}

// HasWithdrawnTasks reports whether a task will count as failed although its row says that it has succeeded.
func (p *Publisher) HasWithdrawnTasks() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.withdrawnStages) > 0
}

// MarkWithdrawnTasks makes the final record count the tasks whose files were withdrawn as failed.
func (p *Publisher) MarkWithdrawnTasks(record *jobpb.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record.WithdrawnTaskHashes = slices.Sorted(maps.Keys(p.withdrawnStages))
	for _, stage := range p.withdrawnStages {
		if stage > 0 {
			record.Progress.FailedReducerCount++
		} else {
			record.Progress.SucceededCount, record.Progress.FailedCount = record.Progress.SucceededCount-1, record.Progress.FailedCount+1
		}
	}
}

// GetPublicationSum returns what metadata.Client.SumPublications must return for the results so far.
func (p *Publisher) GetPublicationSum() uint64 { return p.publicationSum.Load() }

// Publication is the files of one result. It is reserved, and then either published or released.
type Publication struct {
	*Publisher
	stage      uint32
	rowKey     []byte
	files      []*jobpb.OutputFile
	attributes *metadatapb.Attributes
	quota      object.QuotaReservation
	// isReserved is set by Reserve, which a successor skips for the results of its predecessors.
	isReserved bool
	// recordsCopies is unset for a result of format version 2, whose files may have been published without a trace.
	recordsCopies bool
}

// NewPublication returns nil if the result, given by its body, has no files that become visible.
func (p *Publisher) NewPublication(stage uint32, rowKey, body []byte) (*Publication, error) {
	result, err := jobresult.DecodeResult(&metadatapb.TaskResult{JobId: p.plan.Id, Body: body})
	if err != nil || len(result.Files) == 0 || KeepsFilesHidden(p.plan, stage) {
		return nil, err
	}
	origin := &metadatapb.Provenance{JobId: p.plan.Id, Phase: jobplan.GetLastPhase(p.plan, stage), SubmitterId: p.plan.OwnerId, InputVersion: result.InputVersion}
	if stage == 0 {
		origin.InputUrl = jobplan.ParseInputRowKey(rowKey).String()
	}
	return &Publication{
		Publisher: p, stage: stage, rowKey: rowKey, files: result.Files, attributes: &metadatapb.Attributes{Provenance: origin},
		recordsCopies: result.FormatVersion >= format.Version3,
	}, nil
}

func (p *Publication) getTarget(file *jobpb.OutputFile) FileLocation {
	return GetFileLocation(p.plan, p.stage, p.rowKey, file)
}

// visitFiles calls visit for each file, at most limit at once and in order, until one call fails.
func (p *Publication) visitFiles(ctx context.Context, limit int, visit func(file *jobpb.OutputFile, target FileLocation) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, file := range p.files {
		group.Go(func() error {
			if err := p.requests.Acquire(ctx, 1); err != nil {
				return err
			}
			defer p.requests.Release(1)
			return p.retry(func() error { return visit(file, p.getTarget(file)) })
		})
	}
	return group.Wait()
}

// conflictError fails a task with OutputConflict.
type conflictError struct{ error }

func newConflictError(format string, arguments ...any) error {
	return conflictError{fmt.Errorf(format, arguments...)}
}

// Reserve precedes the commit. If it returns a failure, that must be committed instead, and the publication released.
func (p *Publication) Reserve(ctx context.Context) (*jobpb.Failure, error) {
	p.isReserved = true
	checkTargets := func() error {
		return p.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, target FileLocation) error { return p.checkTarget(ctx, file, target) })
	}
	claimKeys := func() error {
		if p.plan.Overwrites {
			return nil // Publish waits for them. Two batches that waited here could deadlock.
		}
		return p.claimKeys(ctx)
	}
	// A key is free once its holder has written it, so the check that counts follows the reservation.
	// The first one keeps a task that fails anyway from making another one fail.
	var err error
	for _, step := range []func() error{checkTargets, p.holdKeys, claimKeys, checkTargets, func() error { return p.reserveQuota(ctx) }} {
		if err = step(); err != nil {
			break
		}
	}
	_, isConflict := errors.AsType[conflictError](err)
	switch {
	case isConflict:
		return jobplan.NewFailure(api.OutputConflict, "%v", err), nil
	case errors.Is(err, object.ErrQuotaExceeded):
		return jobplan.NewFailure(api.QuotaExceeded, "%v", err), nil
	case shuffle.IsBucketDeleted(err):
		return jobplan.NewFailure(api.AccessDenied, "bucket %s has been deleted", p.getTarget(p.files[0]).Bucket.Name), nil
	}
	return nil, err
}

func (p *Publication) isOwn(stored *metadatapb.Object) bool {
	return stored.GetAttributes().GetProvenance().GetJobId() == p.plan.Id
}

// isOwnFile reports whether stored has the file's bytes, and comes from the same input or reduce phase.
func (p *Publication) isOwnFile(stored *metadatapb.Object, file *jobpb.OutputFile) bool {
	origin, own := stored.GetAttributes().GetProvenance(), p.attributes.Provenance
	return holdsFile(stored, file) && p.isOwn(stored) && origin.Phase == own.Phase && origin.InputUrl == own.InputUrl && origin.InputVersion == own.InputVersion
}

// findTarget returns the object at target, or nil, and whether the publication may replace it. Without --overwrite,
// a retry may replace what the same task published in a failed or cancelled job over the same snapshot.
// With --reuse, a task may repeat the bytes that it published in any job.
func (p *Publication) findTarget(ctx context.Context, file *jobpb.OutputFile, target FileLocation) (stored *metadatapb.Object, isReplaceable bool, err error) {
	if stored, err = findObject(ctx, p.objects, target); stored == nil || p.plan.Overwrites {
		return stored, stored != nil, err
	}
	origin, own := stored.GetAttributes().GetProvenance(), p.attributes.Provenance
	if origin == nil || origin.Phase != own.Phase || origin.InputUrl != own.InputUrl {
		return stored, false, nil
	}
	if p.plan.ReusedJobId != "" && origin.SubmitterId == own.SubmitterId && holdsFile(stored, file) {
		return stored, true, nil
	}
	isReplaceable, err = p.isPredecessorFile(ctx, origin)
	return stored, isReplaceable, err
}

// isPredecessorFile reports whether the file with origin belongs only to a failed or cancelled job over this retry's snapshot.
func (p *Publisher) isPredecessorFile(ctx context.Context, origin *metadatapb.Provenance) (bool, error) {
	if p.pinOwnerID == "" || origin.IsShared {
		return false, nil
	}
	if _, isKnown := p.predecessors.Load(origin.JobId); isKnown {
		return true, nil
	}
	writer, err := job.GetRecord(ctx, p.objects.Metadata, origin.JobId)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return false, nil
	}
	if err != nil || cmp.Or(writer.PinOwnerId, origin.JobId) != p.pinOwnerID || writer.State != jobpb.State_STATE_FAILED && writer.State != jobpb.State_STATE_CANCELLED {
		return false, err
	}
	p.predecessors.Store(origin.JobId, true)
	return true, nil
}

func (p *Publication) checkTarget(ctx context.Context, file *jobpb.OutputFile, target FileLocation) error {
	stored, isReplaceable, err := p.findTarget(ctx, file, target)
	switch {
	case err != nil:
		return err
	case p.isOwnFile(stored, file) && p.plan.Stages[p.stage].ReducerCount <= 1:
		return nil // A restore has undone the task's earlier result, and kept this file. The job's end reports the restore.
	case p.isOwn(stored):
		return newConflictError("%s is an output of another task of this job, or of a result that a restore has undone", target)
	case file.StagedId == "" && !holdsFile(stored, file):
		return newConflictError("%s was overwritten or deleted while it was being reused", target)
	case file.StagedId != "" && stored != nil && !isReplaceable && p.plan.ReusedJobId != "" && p.stage == 0:
		return newConflictError("%s exists, and the input was not reused: it is new or has changed, or the job or the installed software has; --overwrite allows replacing it", target)
	case file.StagedId != "" && stored != nil && !isReplaceable:
		return newConflictError("%s exists; --overwrite allows replacing it", target)
	case p.plan.PublishBucket != nil || p.stage > 0:
		return nil
	}
	// The stdout of the input KEY/NAME has the key of the file NAME of the input KEY.
	input := jobplan.ParseInputRowKey(p.rowKey)
	key, hasSuffix := strings.CutSuffix(input.Key+p.plan.OutputSuffix+"/"+file.Name, p.plan.OutputSuffix)
	if !hasSuffix {
		return nil
	}
	others, err := jobplan.GetPinnedObjects(ctx, p.objects.Metadata, p.plan, jobplan.NewNamedKey(p.plan, jobplan.FindBucketID(p.plan, input.Bucket), key))
	if err == nil && others[0].Object != nil {
		return newConflictError("%s is the key of the output of %s", target, jobplan.Location{Bucket: input.Bucket, Key: key})
	}
	if !rpc.IsTransient(err) {
		return nil // The snapshot does not cover the key.
	}
	return err
}

// holdKeys reserves all keys within the job, or none.
func (p *Publication) holdKeys() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, file := range p.files {
		if target := p.getTarget(file); p.holders[target.Key] != nil {
			return newConflictError("%s is an output of another task of this job", target)
		}
	}
	for _, file := range p.files {
		p.holders[p.getTarget(file).Key] = p
	}
	return nil
}

func (p *Publication) reserveQuota(ctx context.Context) error {
	var size int64
	for _, file := range p.files {
		if file.StagedId != "" {
			size += file.Size
		}
	}
	return p.retry(func() (err error) {
		p.quota, err = p.objects.ReserveQuota(ctx, p.getTarget(p.files[0]).Bucket.OwnerId, size)
		return err
	})
}

// Publish follows the commit, and may be repeated by a successor. Its error is ctx's, or ErrJobRevision if there is a successor.
func (p *Publication) Publish(ctx context.Context) error {
	if err := p.waitForClaims(ctx); err != nil {
		return err
	}
	var conflictingFile atomic.Pointer[jobpb.OutputFile]
	err := p.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, target FileLocation) error {
		err := p.publishFile(ctx, file, target)
		if errors.Is(err, errRacingWrite) {
			conflictingFile.Store(file)
		}
		if err == nil || rpc.IsTransient(err) || ctx.Err() != nil || errors.Is(err, metadata.ErrJobRevision) {
			return err
		}
		// The file stays staged, so a successor meets the same error.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.failure == "" {
			p.failure = fmt.Sprintf("cannot publish %s: %v", target, err)
		}
		return nil
	})
	if file := conflictingFile.Load(); file != nil && err == nil {
		err = p.withdrawFiles(ctx, file)
	}
	if err != nil {
		return err
	}
	// A file that was reused in place has another job's provenance, so it stays reserved.
	p.mutex.Lock()
	for _, file := range p.files {
		if file.StagedId == "" {
			p.holders[p.getTarget(file).Key] = &Publication{}
		} else if p.recordsCopies {
			p.publicationSum.Add(checksum.Compute([]byte(file.StagedId)))
		}
	}
	p.mutex.Unlock()
	return p.Release(ctx)
}

// publishFile copies the staged object at most once: the target's shard records the staged ID in the entry that applies the copy.
// The staged object is deleted last, so its absence also means that the file has been published.
func (p *Publication) publishFile(ctx context.Context, file *jobpb.OutputFile, target FileLocation) error {
	staged := fileSource{getStagedLocation(p.plan, p.stage, file), file}
	// Reserve has just found the key absent, and the copy's condition checks that again.
	for isAbsent := p.isReserved && !p.plan.Overwrites && p.pinOwnerID == ""; file.StagedId != ""; isAbsent = false {
		var current *metadatapb.Object
		var isReplaceable bool
		var err error
		if !isAbsent {
			if current, isReplaceable, err = p.findTarget(ctx, file, target); err != nil {
				return err
			}
			if source, err := findObject(ctx, p.objects, staged.FileLocation); source == nil {
				return err
			} else if !holdsFile(source, file) {
				return errRacingWrite
			}
		}
		condition, attributes := p.newCondition(""), p.attributes
		switch {
		case p.isOwn(current) && holdsFile(current, file):
			return DeleteStagedFile(ctx, p.objects, p.plan, p.stage, file)
		case !p.recordsCopies:
			return errors.New("the upgrade interrupted its publication, so a client may have replaced or deleted it since; retry the job to publish it")
		case isReplaceable:
			condition = p.newCondition(current.FormatETag())
			if p.plan.Overwrites {
				break
			}
			isPredecessorFile, err := p.isPredecessorFile(ctx, current.Attributes.Provenance)
			if err != nil {
				return err
			}
			condition.SourceBlobId, condition.KeepsTags = current.Blob.Id, holdsFile(current, file)
			attributes = proto.CloneOf(attributes)
			attributes.Provenance.IsShared = !isPredecessorFile
		}
		condition.PublicationId = file.StagedId
		switch err = staged.linkTo(ctx, p.objects, target, attributes, condition); {
		case err == nil || errors.Is(err, metadata.ErrResultExists):
			return DeleteStagedFile(ctx, p.objects, p.plan, p.stage, file)
		case errors.Is(err, metadata.ErrPreconditionFailed) && current != nil && condition.MustNotExist:
			return errRacingWrite
		case !errors.Is(err, metadata.ErrPreconditionFailed) && !errors.Is(err, metadata.ErrNoSuchKey) && !errors.Is(err, metadata.ErrPartChanged):
			return err
		}
	}
	return nil
}

// withdrawFiles deletes the published files of a result, because another client has taken the key of conflictingFile. It first replaces
// that file's staged object, so that a successor withdraws the files too, even if the key is free by then.
func (p *Publication) withdrawFiles(ctx context.Context, conflictingFile *jobpb.OutputFile) error {
	err := p.retry(func() error {
		return p.putMarker(ctx, getStagedLocation(p.plan, p.stage, conflictingFile), conflictingFile.StagedId, &metadatapb.Condition{JobId: p.plan.Id, JobEpoch: p.epoch})
	})
	if err != nil {
		return err
	}
	p.mutex.Lock()
	if len(p.withdrawnStages) < maxWithdrawnTaskCount {
		p.withdrawnStages[jobresult.ComputeTaskHash(p.stage, p.rowKey)] = p.stage
	}
	p.mutex.Unlock()
	return p.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, target FileLocation) error {
		return p.deleteFile(ctx, target, func(stored *metadatapb.Object) bool {
			return p.isOwnFile(stored, file) && !stored.Attributes.Provenance.IsShared
		})
	})
}

// deleteFile deletes the version at target that isSelected accepts, and never a later one.
func (p *Publisher) deleteFile(ctx context.Context, target FileLocation, isSelected func(*metadatapb.Object) bool) error {
	stored, err := findObject(ctx, p.objects, target)
	if stored != nil && isSelected(stored) {
		condition := p.newCondition(stored.FormatETag())
		condition.SourceBlobId = stored.Blob.Id
		err = p.objects.DeleteObject(ctx, target.Bucket, target.Key, condition)
	}
	if errors.Is(err, metadata.ErrPartChanged) || shuffle.IsBucketDeleted(err) {
		return nil
	}
	return err
}

// Release ends the reservation. The files stay staged.
func (p *Publication) Release(ctx context.Context) error {
	p.objects.ReleaseQuota(p.quota)
	p.quota = object.QuotaReservation{}
	err := p.releaseClaims(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, file := range p.files {
		if key := p.getTarget(file).Key; p.holders[key] == p {
			delete(p.holders, key)
		}
	}
	return err
}

// Discard deletes the staged files, once a failure has been committed in place of their result.
func (p *Publication) Discard(ctx context.Context) error {
	return p.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, _ FileLocation) error {
		return DeleteStagedFile(ctx, p.objects, p.plan, p.stage, file)
	})
}
