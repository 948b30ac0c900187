package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// conflictError fails a task with OutputConflict.
type conflictError struct{ error }

func newConflictError(file *targetFile, cause string) error {
	return conflictError{fmt.Errorf("%s %s", file.FileLocation, cause)}
}

func (p *Publisher) isOwnObject(stored *metadatapb.Object) bool {
	return stored.GetAttributes().GetProvenance().GetJobId() == p.plan.Id
}

func (p *Publisher) isReusedKey(key string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reusedKeys[key]
}

// assumeFreeTarget reports whether file needs no lookup unless its reservation fails.
// A retry and a job with --reuse expect to meet earlier files.
func (p *Publisher) assumeFreeTarget(file *targetFile) bool {
	expectsFiles := !p.plan.Overwrites && (p.pinOwnerID != "" || p.plan.ReusedJobId != "")
	return !expectsFiles && file.publication.hasLockedKeys && file.isStaged() && !p.isReusedKey(file.Key)
}

// checkTarget returns a conflictError unless file may take its key. It sets the file's condition and attributes.
func (p *Publisher) checkTarget(ctx context.Context, file *targetFile) error {
	stored, err := findObject(ctx, p.objects, file.FileLocation)
	if err != nil {
		return err
	}
	file.attributes = &metadatapb.Attributes{Provenance: file.publication.newProvenance()}
	switch {
	case p.isOwnObject(stored) || p.isReusedKey(file.Key):
		err = newConflictError(file, "is an output of another task of this job")
	case !file.isStaged() && !holdsFile(stored, file.OutputFile):
		err = newConflictError(file, "was overwritten or deleted while it was being reused")
	case !file.isStaged() || p.plan.Overwrites:
		file.condition = &metadatapb.Condition{}
	case stored == nil:
		file.condition = &metadatapb.Condition{MustNotExist: true}
	default:
		err = p.checkReplacement(ctx, file, stored)
	}
	return err
}

// checkReplacement applies without --overwrite. A retry may replace what the same task published in a failed or
// cancelled job over the same snapshot. With --reuse, a task may repeat the bytes that it published in any job.
func (p *Publisher) checkReplacement(ctx context.Context, file *targetFile, stored *metadatapb.Object) error {
	origin, own := stored.GetAttributes().GetProvenance(), file.attributes.Provenance
	if origin != nil && origin.Phase == own.Phase && origin.InputUrl == own.InputUrl {
		isPredecessorFile, err := p.isPredecessorFile(ctx, origin)
		if err != nil {
			return err
		}
		hasSameBytes := holdsFile(stored, file.OutputFile)
		isRepeated := p.plan.ReusedJobId != "" && origin.SubmitterId == own.SubmitterId && hasSameBytes
		if isPredecessorFile || isRepeated {
			file.condition = &metadatapb.Condition{SourceBlobId: stored.Blob.Id, KeepsTags: hasSameBytes}
			own.IsShared = !isPredecessorFile
			return nil
		}
	}
	if p.plan.ReusedJobId != "" && file.publication.stage == 0 {
		return newConflictError(file, "exists, and the input was not reused: it is new or has changed, "+
			"or the job or the installed software has; --overwrite allows replacing it")
	}
	return newConflictError(file, "exists; --overwrite allows replacing it")
}

func hasEndedWithoutSuccess(record *jobpb.Record) bool {
	return record.GetState() == jobpb.State_STATE_FAILED || record.GetState() == jobpb.State_STATE_CANCELLED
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
	if err != nil || cmp.Or(writer.PinOwnerId, origin.JobId) != p.pinOwnerID || !hasEndedWithoutSuccess(writer) {
		return false, err
	}
	p.predecessors.Store(origin.JobId, true)
	return true, nil
}

// isAmongOutputs reports whether a published key may be that of the stdout of one of the job's tasks.
func (p *Publisher) isAmongOutputs(key string) bool {
	name, isInRoot := strings.CutPrefix(key, jobplan.GetOutputRoot(p.plan))
	if !isInRoot || p.plan.PublishBucket.Id != p.plan.OutputBucket.GetId() {
		return false
	}
	isDirectory := func(bucket *clusterpb.Bucket) bool { return strings.HasPrefix(name, bucket.Name+"/") }
	return taskNamePattern.MatchString(strings.TrimSuffix(name, p.plan.OutputSuffix)) || slices.ContainsFunc(p.plan.Buckets, isDirectory)
}

var taskNamePattern = regexp.MustCompile(`^(reduce-|` + jobplan.TaskNamePrefix + `)[0-9]+$`)

// checkOutputKeys detects a file that has the key of a stdout. Without --publish, the stdout of the input KEY/NAME has
// that of the file NAME of the input KEY.
func (p *Publisher) checkOutputKeys(ctx context.Context, files []*targetFile) error {
	for _, file := range files {
		if p.plan.PublishBucket != nil && p.isAmongOutputs(file.Key) {
			_ = p.recordConflict(file, newConflictError(file, "lies among the keys of the job's stdout outputs"))
		}
	}
	hasInputKeys := p.plan.PublishBucket == nil && p.plan.Table == nil
	if !hasInputKeys || len(files) == 0 || files[0].publication.stage > 0 {
		return nil
	}
	var keys []*metadatapb.NamedKey
	var candidates []*targetFile
	for _, file := range files {
		input := jobplan.ParseInputRowKey(file.publication.rowKey)
		if key, hasSuffix := strings.CutSuffix(input.Key+p.plan.OutputSuffix+"/"+file.Name, p.plan.OutputSuffix); hasSuffix {
			named := jobplan.NewNamedKey(p.plan, jobplan.FindBucketID(p.plan, input.Bucket), key)
			named.MayBeUnpinned = true
			keys, candidates = append(keys, named), append(candidates, file)
		}
	}
	return p.retry(func() error {
		others, err := jobplan.GetPinnedObjects(ctx, p.objects.Metadata, p.plan, keys...)
		if rpc.IsTransient(err) {
			return err
		}
		// A restore that has dropped the snapshot also refuses the reservation.
		for index, other := range others {
			if file := candidates[index]; other.Object != nil {
				cause := "is the key of the output of " + jobplan.FormatURL(p.plan, other.BucketId, other.Key)
				_ = p.recordConflict(file, newConflictError(file, cause))
			}
		}
		return nil
	})
}
