package service

// A job that runs after others is queued. Its record has only what its status shows, and a hidden object has its
// specification. A scheduler later takes that through the same steps as a submission. Every change of the record is a
// compare-and-swap, so a start, a second start and a cancellation exclude each other. See journal/queued-jobs.md.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	maxPredecessorCount = 1000
	// A process starts up to maxStartCount queued jobs at once. A job counts once more for each MiB of its specification.
	maxStartCount = 64
)

var startPermits = semaphore.NewWeighted(maxStartCount)

// hasStarted reports whether the job has, or had, pinned inputs.
func hasStarted(record *jobpb.Record) bool { return record.SpecKey == "" }

func newNotStartedError(id string) error {
	return rpc.Errorf(rpc.Conflict, "job %s has not started, so it has pinned nothing", id)
}

// queueJob is SubmitJob for a specification with predecessors.
func (s *Service) queueJob(
	ctx context.Context, user *clusterpb.User, id string, request *api.SubmitRequest, digest []byte,
) (string, error) {
	spec := request.Spec
	plan, err := s.planQueuedJob(ctx, user, id, &spec)
	if err == nil {
		_, err = getAttempt(ctx).CheckClient()
	}
	if err == nil {
		err = s.pinQueuedImages(ctx, user, &spec, plan)
	}
	if err != nil {
		return s.rejectUnlessResent(ctx, user, request.Token, digest, err)
	}
	// The record exists before the object, so that the cleanup of an abandoned submission finds that.
	record := newRecord(plan, digest, user.Name, getAccessKeyID(ctx))
	record.SpecKey = jobplan.GetIntermediateRoot(plan) + rand.Text() + ".spec" // An abandoned submission's has another key.
	if record, err = s.createRecord(ctx, record); err != nil {
		return "", err
	}
	if plan.SnapshotId != "" && plan.SnapshotId != record.Plan.SnapshotId {
		s.releaseSnapshot(ctx, plan.SnapshotId) // Another request with this token has created the record.
	}
	if id, err := getSubmissionResult(record, digest); err != nil || record.State != jobpb.State_STATE_SUBMITTING {
		return id, cmp.Or(err, s.objects.Metadata.ConfirmJob(ctx, plan.Id))
	}
	addImageDigests(record.Plan, &spec)
	if err := s.writeSpec(ctx, record, &spec); err != nil {
		return s.rejectUnlessStarted(ctx, id, digest, err)
	}
	specKey := record.SpecKey
	record, err = job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		if len(record.RejectedAttempts) > 0 || record.State == jobpb.State_STATE_SUBMITTING && record.SpecKey != specKey {
			return rpc.Errorf(rpc.NotReady, "the interrupted submission of job %s has just expired; repeat it", id)
		}
		if record.State == jobpb.State_STATE_SUBMITTING {
			record.State = jobpb.State_STATE_QUEUED
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	s.notifyQueues(ctx, record)
	return getSubmissionResult(record, digest)
}

// planQueuedJob checks what does not depend on the predecessors' work.
func (s *Service) planQueuedJob(ctx context.Context, user *clusterpb.User, id string, spec *api.JobSpec) (*jobpb.Plan, error) {
	parsed, err := parseSubmittedSpec(user, id, spec)
	if err != nil {
		return nil, err
	}
	plan := parsed.plan
	if err := s.checkPredecessorsExist(ctx, user, plan); err != nil {
		return nil, err
	}
	for _, given := range parsed.assets {
		plan.AssetSummaries = append(plan.AssetSummaries, &jobpb.AssetSummary{Url: given.String()}) // See ExpireAssets.
	}
	if parsed.publish.Bucket != "" {
		plan.PublishBucket = &clusterpb.Bucket{Name: parsed.publish.Bucket}
	}
	if plan.OutputBucket = (&clusterpb.Bucket{Name: parsed.output.Bucket}); parsed.output.Bucket == "" {
		if plan.OutputBucket, err = s.EnsureUserBucket(ctx, user); err != nil {
			return nil, err
		}
	}
	return plan, s.checkJobCount(ctx, user.Id)
}

// checkPredecessorsExist fails unless user can see each job that plan is after.
func (s *Service) checkPredecessorsExist(ctx context.Context, user *clusterpb.User, plan *jobpb.Plan) error {
	for _, predecessor := range plan.AfterIds {
		if _, err := s.getVisibleRecord(ctx, user, predecessor); err != nil {
			return err
		}
	}
	return nil
}

// pinQueuedImages gives plan a snapshot of the images that spec selects now, if there are any.
// One that cannot be resolved yet fails the job at its start, unless it is added until then.
func (s *Service) pinQueuedImages(ctx context.Context, user *clusterpb.User, spec *api.JobSpec, plan *jobpb.Plan) error {
	images, resolved := imageSet{}, &resolvedSpec{plan: plan}
	if err := s.resolveImages(ctx, user, spec, images); rpc.IsTransient(err) {
		return err
	}
	if resolved.addImages(spec, images); len(resolved.snapshot.Keys) == 0 {
		return nil
	}
	return s.pinInputs(ctx, resolved)
}

// addImageDigests replaces the names in spec by the references of the images that plan pins.
func addImageDigests(plan *jobpb.Plan, spec *api.JobSpec) {
	if spec.Image != "" && jobplan.GetImage(plan) != nil {
		spec.Image = formatImage(plan)
	}
	spec.Phases = slices.Clone(spec.Phases)
	for index, settings := range plan.PhaseSettings {
		if settings.Image != nil {
			spec.Phases[index].Image = imagestore.FormatReference(settings.Image)
		}
	}
}

// listQueuedImages returns what the references of addImageDigests select. queued may be nil.
func listQueuedImages(queued *jobpb.Plan) imageSet {
	images := imageSet{}
	if queued.GetSnapshotId() != "" {
		for _, image := range jobplan.ListImages(queued) {
			images[imagestore.FormatReference(image)] = image
		}
	}
	return images
}

func (s *Service) writeSpec(ctx context.Context, record *jobpb.Record, spec *api.JobSpec) error {
	writer := s.objects.NewWriter(ctx, record.Plan.IntermediateBucket, record.SpecKey, object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	if err := json.NewEncoder(writer).Encode(spec); err != nil {
		return err
	}
	_, err := writer.CommitObject(nil, nil)
	return err
}

// notifyQueues tells every scheduler that a job is queued or has left the queue. Their scans find that otherwise.
func (s *Service) notifyQueues(ctx context.Context, record *jobpb.Record) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout)
	member := s.objects.Member
	var calls sync.WaitGroup
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_SCHEDULER) {
		calls.Go(func() { _, _ = job.NotifyQueueMethod.Call(ctx, member.GetTransport(), rpc.NodeID(node.Id), record) })
	}
	go func() {
		calls.Wait()
		cancel()
	}()
}

// AdvanceQueuedJob starts or ends job id if it is queued and no longer has to wait.
// It is safe to run concurrently. After an error the job may still be queued.
func (s *Service) AdvanceQueuedJob(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, AbandonTimeout/2)
	defer cancel()
	record, err := job.GetRecord(ctx, s.objects.Metadata, id)
	if err != nil || record.State != jobpb.State_STATE_QUEUED {
		return err
	}
	if record.CancelRequested {
		return s.endQueuedJob(ctx, record, jobpb.State_STATE_CANCELLED, "a restore of the metadata has ended the job")
	}
	isReady, failure, err := s.checkPredecessors(ctx, record.Plan)
	switch {
	case failure != "":
		return s.endQueuedJob(ctx, record, jobpb.State_STATE_FAILED, failure)
	case err != nil || !isReady:
		return err
	}
	switch err = s.startQueuedJob(ctx, record); {
	case err == nil, errors.Is(err, metadata.ErrJobRevision):
		return nil
	case ctx.Err() != nil, rpc.IsTransient(err):
		return err
	}
	return s.endQueuedJob(ctx, record, jobpb.State_STATE_FAILED, fmt.Sprintf("the job was rejected at its start: %v", err))
}

// checkPredecessors reports whether all have succeeded, or else why the job must fail if one has not.
func (s *Service) checkPredecessors(ctx context.Context, plan *jobpb.Plan) (isReady bool, failure string, err error) {
	isReady = true
	for _, id := range plan.AfterIds {
		predecessor, err := s.findRecord(ctx, id)
		if err == nil {
			predecessor, err = s.verifySuccess(ctx, predecessor)
		}
		if err != nil {
			return false, "", err
		}
		switch predecessor.State {
		case jobpb.State_STATE_SUCCEEDED:
		case jobpb.State_STATE_QUEUED, jobpb.State_STATE_RUNNING:
			isReady = false
		default:
			state := cmp.Or(stateNames[predecessor.State], "lost in a restore")
			return false, fmt.Sprintf("not run, because it is after job %s, which is %s", id, state), nil
		}
	}
	return isReady, "", nil
}

// endQueuedJob changes nothing if the job has left the queue since record was read.
func (s *Service) endQueuedJob(ctx context.Context, record *jobpb.Record, state jobpb.State, cause string) error {
	record, err := job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		if record.State == jobpb.State_STATE_QUEUED {
			markEndedInQueue(record, state, cause)
		}
		return nil
	})
	if err == nil {
		s.notifyQueues(ctx, record)
	}
	return err
}

func markEndedInQueue(record *jobpb.Record, state jobpb.State, cause string) {
	record.State, record.Error, record.EndedUnixMs, record.PinsExpired = state, cause, wallclock.Now().UnixMilli(), true
}

// startQueuedJob fails with metadata.ErrJobRevision if the record has changed since queued was read.
func (s *Service) startQueuedJob(ctx context.Context, queued *jobpb.Record) error {
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	user := clusterMap.GetUser(queued.Plan.OwnerId)
	if user.GetName() != queued.OwnerName {
		return rpc.Errorf(rpc.Denied, "the user who submitted the job has been deleted")
	}
	spec, release, err := s.readSpec(ctx, queued)
	if err != nil {
		return err
	}
	defer release()
	pinContext, cancel := object.WithTotalTimeout(ctx, getSubmitTimeout(spec))
	defer cancel()
	resolved, err := s.prepareJob(pinContext, user, queued.Plan.Id, spec, queued.Plan)
	if err != nil {
		return err
	}
	record := newRecord(resolved.plan, queued.RequestDigest, queued.OwnerName, queued.AccessKeyId)
	record.State, record.Revision, record.SubmittedUnixMs = jobpb.State_STATE_RUNNING, queued.Revision, queued.SubmittedUnixMs
	// After another error the job may have started, so the snapshot is left to ReleaseAbandonedSnapshots.
	if err = job.PutRecord(ctx, s.objects.Metadata, record); errors.Is(err, metadata.ErrJobRevision) {
		s.releaseSnapshot(ctx, resolved.plan.SnapshotId)
	}
	if err != nil {
		return err
	}
	_ = s.notifyScheduler(ctx, record) // The schedulers' periodic scan finds the job otherwise.
	if queued.Plan.SnapshotId != "" && resolved.plan.ImagePlan == nil {
		s.releaseSnapshot(ctx, queued.Plan.SnapshotId)
	}
	// SweepIntermediates deletes it otherwise.
	_ = s.objects.DeleteObject(ctx, queued.Plan.IntermediateBucket, queued.SpecKey, nil)
	return nil
}

// readSpec returns the specification of a queued job, and the release of the permits for its memory.
func (s *Service) readSpec(ctx context.Context, record *jobpb.Record) (spec *api.JobSpec, release func(), err error) {
	extent, err := shuffle.HiddenObject{Bucket: record.Plan.IntermediateBucket, Key: record.SpecKey}.GetExtent(ctx, s.objects)
	if err != nil {
		return nil, nil, err
	}
	weight := min(maxStartCount, 1+extent.Length>>20)
	if err := startPermits.Acquire(ctx, weight); err != nil {
		return nil, nil, err
	}
	var encoded bytes.Buffer
	err = shuffle.CopyExtent(ctx, s.objects, extent, &encoded)
	if err == nil {
		err = json.Unmarshal(encoded.Bytes(), &spec)
	}
	if err != nil {
		startPermits.Release(weight)
		return nil, nil, err
	}
	return spec, func() { startPermits.Release(weight) }, nil
}
