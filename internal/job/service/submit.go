package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// timeoutPerNamedKey extends the timeout of a submission with a long input list.
	timeoutPerNamedKey = 50 * time.Microsecond
	// claimTimeout bounds the wait for a scheduler, after which the gateway starts the job without one.
	claimTimeout = 2 * time.Second
	// dryRunTimeout bounds the listing of a dry run's inputs.
	dryRunTimeout = 5 * time.Minute
	// placeholderInvocationID records the rejection of a request without an invocation ID. It voids no later request.
	placeholderInvocationID = 1
)

var errSubmissionVoided = rpc.Errorf(rpc.Conflict, "the submission with this token has expired, or another one that publishes the same files has superseded it; use a new token")

var errTokenRestored = rpc.Errorf(rpc.Conflict, "a job with this token began before a restore of the metadata, and some of its results may remain; use a new token")

var idEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)

// computeJobID derives 100 bits from the user and the token. An empty token never matches another request.
func computeJobID(user *clusterpb.User, token string) (string, error) {
	if len(token) > maxTokenSize {
		return "", rpc.Errorf(rpc.Invalid, "the token has %d bytes and the limit is %d", len(token), maxTokenSize)
	}
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, user.Id), cmp.Or(token, rand.Text())...))
	return idEncoding.EncodeToString(digest[:])[:20], nil
}

func computeRequestDigest(request ...any) ([]byte, error) {
	digest := sha256.New()
	if err := json.NewEncoder(digest).Encode(request); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "encode request: %w", err)
	}
	return digest.Sum(nil), nil
}

func getSubmitTimeout(spec *api.JobSpec) time.Duration {
	keyCount := (len(spec.Inputs) + len(spec.LiteralInputs) + table.EstimateURLCount(spec.Tasks)) * (1 + len(spec.Sidecars))
	return min(job.RequestTimeout+time.Duration(keyCount)*timeoutPerNamedKey, AbandonTimeout/2)
}

// SubmitJob pins the inputs and starts the job. Requests of one user with one token start one job.
func (s *Service) SubmitJob(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (id string, err error) {
	ctx, cancel := object.WithTotalTimeout(ctx, getSubmitTimeout(&request.Spec))
	defer cancel()
	if id, err = computeJobID(user, request.Token); err != nil {
		return "", err
	}
	digest, err := computeSpecDigest(request.Spec)
	if err != nil {
		return "", err
	}
	if len(request.Spec.After) > 0 {
		return s.queueJob(ctx, user, id, request, digest)
	}
	resolved, err := s.prepareJob(ctx, user, id, &request.Spec, nil)
	if err != nil {
		return s.rejectUnlessResent(ctx, user, request.Token, digest, err)
	}
	record := newRecord(resolved.plan, digest, user.Name, getAccessKeyID(ctx))
	if record, err = s.startJob(ctx, record); errors.Is(err, errTooManyJobs) {
		return s.rejectPinnedJob(ctx, user, request.Token, digest, resolved.plan, err)
	}
	// After another error the job may have started, so the snapshot is left to ReleaseAbandonedSnapshots.
	if err != nil {
		return "", err
	}
	if resolved.plan.SnapshotId != record.Plan.SnapshotId {
		s.releaseSnapshot(ctx, resolved.plan.SnapshotId) // Another request with this token started the job.
	}
	return getSubmissionResult(record, digest)
}

// prepareJob resolves spec and pins its inputs. queued is as in resolvedSpec.
func (s *Service) prepareJob(
	ctx context.Context, user *clusterpb.User, id string, spec *api.JobSpec, queued *jobpb.Plan,
) (*resolvedSpec, error) {
	resolved, err := s.resolveSpec(ctx, user, id, spec, queued)
	if err != nil {
		return nil, err
	}
	if resolved.plan.OutputBucket == nil {
		if resolved.plan.OutputBucket, err = s.EnsureUserBucket(ctx, user); err != nil {
			return nil, err
		}
	}
	resolved.snapshot.OpenJobID = id
	if err := s.pinInputs(ctx, resolved); err != nil {
		return nil, err
	}
	if err := s.registerReusingJob(ctx, resolved.plan); err != nil {
		go s.releaseSnapshot(ctx, resolved.plan.SnapshotId)
		return nil, err
	}
	return resolved, nil
}

// rejectUnlessResent returns rejection unless token has started a job, whose inputs, buckets or grants may have gone since.
func (s *Service) rejectUnlessResent(ctx context.Context, user *clusterpb.User, token string, requestDigest []byte, rejection error) (id string, err error) {
	if id, err = computeJobID(user, token); err != nil || token == "" || rpc.IsTransient(rejection) {
		return "", rejection
	}
	existing, err := s.voidEarlierAttempts(ctx, id, requestDigest)
	switch {
	case err != nil:
		return "", err
	case existing.State < jobpb.State_STATE_RUNNING:
		return "", rejection
	}
	return getSubmissionResult(existing, requestDigest)
}

// rejectUnlessStarted is rejectUnlessResent for a submission that may have written job id's record. It voids the token too.
func (s *Service) rejectUnlessStarted(ctx context.Context, id string, requestDigest []byte, rejection error) (string, error) {
	if rpc.IsTransient(rejection) {
		return "", rejection
	}
	existing, err := s.voidSubmission(ctx, id)
	if err != nil || existing.State < jobpb.State_STATE_RUNNING {
		return "", cmp.Or(err, rejection)
	}
	return getSubmissionResult(existing, requestDigest)
}

// rejectPinnedJob returns rejection unless the job has started. It always leaves a record, because a slow scheduler may still claim the job.
func (s *Service) rejectPinnedJob(ctx context.Context, user *clusterpb.User, token string, requestDigest []byte, plan *jobpb.Plan, rejection error) (id string, err error) {
	if token != "" {
		if getAttempt(ctx).ID == 0 {
			ctx = WithAttempt(ctx, &invocation.Attempt{ID: placeholderInvocationID})
		}
		id, err = s.rejectUnlessResent(ctx, user, token, requestDigest, rejection)
	} else {
		id, err = s.rejectUnlessStarted(ctx, plan.Id, requestDigest, rejection)
	}
	if errors.Is(err, rejection) {
		s.releaseSnapshot(ctx, plan.SnapshotId)
	}
	return id, err
}

func newRecord(plan *jobpb.Plan, requestDigest []byte, ownerName, accessKeyID string) *jobpb.Record {
	return &jobpb.Record{Plan: plan, RequestDigest: requestDigest, OwnerName: ownerName, AccessKeyId: accessKeyID, SubmittedUnixMs: wallclock.Now().UnixMilli()}
}

// getSubmissionResult answers a request from the record that its token leads to.
func getSubmissionResult(record *jobpb.Record, requestDigest []byte) (id string, err error) {
	switch {
	case record.State == jobpb.State_STATE_REJECTED:
		return "", errSubmissionVoided
	case !bytes.Equal(record.RequestDigest, requestDigest):
		return "", rpc.Errorf(rpc.Conflict, "the token was already used for job %s with another request", record.Plan.Id)
	case record.Removed:
		return "", rpc.Errorf(rpc.Conflict, "job %s of this token has been removed", record.Plan.Id)
	}
	return record.Plan.Id, nil
}

// pinInputs pins a new snapshot and stores it in resolved.plan. It fails with Invalid if a selector or an asset selects nothing,
// or a selector selects the job's own earlier output.
func (s *Service) pinInputs(ctx context.Context, resolved *resolvedSpec) error {
	plan := resolved.plan
	resolved.snapshot.ID = plan.Id + snapshotIDSeparator + rand.Text()[:12]
	deleteTableKey := s.startTableStore(ctx, resolved)
	defer func() { go deleteTableKey() }()
	// A cell of a sheet that selects nothing fails only its row.
	resolved.snapshot.SkipsMatching = resolved.table.HasSheet()
	snapshot, err := s.objects.Metadata.PinSnapshot(ctx, resolved.snapshot)
	if errors.Is(err, metadata.ErrJobRestored) {
		return errTokenRestored
	}
	if errors.Is(err, metadata.ErrStaleBucket) {
		_, refreshErr := s.objects.RefreshMap(ctx)
		return cmp.Or(refreshErr, rpc.Errorf(rpc.NotReady, "an input bucket is being deleted: %w", err))
	}
	if err != nil {
		return err
	}
	plan.SnapshotId, plan.SnapshotIndexes = snapshot.ID, snapshot.Indexes
	if index := slices.Index(snapshot.SelectorMatched, false); index >= 0 && index < len(resolved.selectors) {
		err = newNoMatchError(resolved.selectors[index])
	} else if err = s.rejectOwnOutputs(ctx, resolved, snapshot); err == nil {
		err = s.summarizeAssets(ctx, plan, resolved.assets)
		plan.MapDigest = computeMapDigest(plan)
	}
	if err == nil && resolved.undecidedTitle != nil {
		err = s.checkTitleInScripts(ctx, plan, resolved.undecidedTitle)
	}
	if err == nil {
		err = s.checkPinnedImages(ctx, plan, resolved.queued)
	}
	if err == nil && plan.Table != nil && !resolved.snapshot.IsTransient {
		_, err = table.GetPinnedObject(ctx, s.objects.Metadata, plan)
	}
	if err != nil {
		go s.releaseSnapshot(ctx, snapshot.ID)
	}
	return err
}

// releaseSnapshot releases a snapshot that no job uses. If it fails, ReleaseAbandonedSnapshots does so later.
func (s *Service) releaseSnapshot(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), job.RequestTimeout)
	defer cancel()
	if err := s.objects.Metadata.ReleaseUnusedSnapshot(ctx, id); err != nil {
		s.logger.Warn("release of an unused snapshot is deferred", "snapshot", id, "error", err)
	}
}

// startJob commits a submitting record as running, unless a concurrent request decides first, and returns the
// decided record. The scheduler's claim is the write that starts the job, so that it overlaps the first scan.
func (s *Service) startJob(ctx context.Context, record *jobpb.Record) (*jobpb.Record, error) {
	if _, err := getAttempt(ctx).CheckClient(); err != nil {
		return nil, err
	}
	digest := record.RequestDigest
	markRunning := func(record *jobpb.Record) error {
		if record.State == jobpb.State_STATE_SUBMITTING && bytes.Equal(record.RequestDigest, digest) {
			record.State = jobpb.State_STATE_RUNNING
		}
		return nil
	}
	running := proto.CloneOf(record)
	_ = markRunning(running)
	if s.notifyScheduler(ctx, running) == nil {
		return running, nil
	}
	var err error
	if record.Revision == 0 {
		if err := s.checkJobCount(ctx, record.Plan.OwnerId); err != nil {
			return nil, err
		}
		record, err = s.createRecord(ctx, running)
	} else {
		record, err = job.UpdateRecord(ctx, s.objects.Metadata, record, markRunning)
	}
	if err == nil && record.State == jobpb.State_STATE_RUNNING {
		_ = s.notifyScheduler(ctx, record) // The schedulers' periodic scan finds the job otherwise.
	}
	return record, err
}

// notifyScheduler sends record to its scheduler if that is live, and otherwise to a successor.
func (s *Service) notifyScheduler(ctx context.Context, record *jobpb.Record) error {
	member := s.objects.Member
	scheduler := rpc.NodeID(record.Scheduler)
	if scheduler == 0 || !member.IsLive(scheduler) {
		scheduler = ChooseJobScheduler(member, record.Plan, member.GetTransport().Self().Site)
	}
	if scheduler == 0 {
		return rpc.Errorf(rpc.Unreachable, "no scheduler is live")
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	transport := member.GetTransport()
	_, err := job.NotifyMethod.Call(ctx, transport, scheduler, record)
	// A scheduler whose process has ended stays live for another second.
	if err != nil && scheduler == rpc.NodeID(record.Scheduler) && transport.IsRefusing(scheduler) {
		if successor := ChooseJobScheduler(member, record.Plan, transport.Self().Site, scheduler); successor != 0 {
			_, err = job.NotifyMethod.Call(ctx, transport, successor, record)
		}
	}
	return err
}

// DryRunJob describes the inputs that spec selects now, and runs nothing.
func (s *Service) DryRunJob(ctx context.Context, user *clusterpb.User, spec *api.JobSpec) (*api.DryRun, error) {
	pinContext, cancelPin := object.WithTotalTimeout(ctx, getSubmitTimeout(spec))
	defer cancelPin()
	id, err := computeJobID(user, "")
	if err != nil {
		return nil, err
	}
	resolved, err := s.resolveSpec(pinContext, user, id, spec, nil)
	if err != nil {
		return nil, err
	}
	if err := s.checkPredecessorsExist(pinContext, user, resolved.plan); err != nil {
		return nil, err
	}
	resolved.snapshot.IsTransient = true
	if err := s.pinInputs(pinContext, resolved); err != nil {
		return nil, err
	}
	defer s.releaseSnapshot(ctx, resolved.snapshot.ID)
	ctx, cancel := context.WithTimeout(ctx, dryRunTimeout)
	defer cancel()
	return s.describeInputs(ctx, resolved.plan, resolved.table)
}

// missingURLOverheadSize is the memory of a dry run's missing URL besides its bytes.
const missingURLOverheadSize = 64

// describeInputs takes a nil unstoredTable if the plan has no table, or a stored one.
func (s *Service) describeInputs(ctx context.Context, plan *jobpb.Plan, unstoredTable *table.Builder) (*api.DryRun, error) {
	description := &api.DryRun{Missing: []string{}, Image: formatStoredImage(jobplan.GetImage(plan))}
	var mutex sync.Mutex
	isMissing, missingSize := map[string]bool{}, int64(0)
	hiddenCount, err := unstoredTable.ScanTasks(ctx, s.objects, plan, func(tasks []*jobpb.Task) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, task := range tasks {
			description.InputCount++
			description.InputBytes += task.Input.GetObject().GetBlob().GetSize()
			for index := 0; index < len(task.Sidecars) && jobplan.IsSheetRow(task); index++ {
				description.InputBytes += task.Sidecars[index].Object.GetBlob().GetSize()
			}
			if task.Failure != nil {
				for _, url := range listMissingObjects(plan, task) {
					if !isMissing[url] {
						isMissing[url], missingSize = true, missingSize+int64(len(url))+missingURLOverheadSize
					}
				}
			}
		}
		return job.ReserveMemory(ctx, missingSize, false)
	})
	if errors.Is(err, table.ErrUnusable) || errors.Is(err, sortedlist.ErrNoRoom) {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	description.Missing = append(description.Missing, slices.Sorted(maps.Keys(isMissing))...)
	description.HiddenCount = hiddenCount
	return description, err
}

func listMissingObjects(plan *jobpb.Plan, task *jobpb.Task) (urls []string) {
	if !jobplan.IsSheetRow(task) && task.Input.Object != nil {
		if _, unmatched := jobplan.ListSidecarKeys(plan.Sidecars, task.Input.Key); unmatched != nil {
			inputURL := jobplan.FormatURL(plan, task.Input.BucketId, task.Input.Key)
			return []string{inputURL + " (sidecar " + unmatched.OldSuffix + "=" + unmatched.NewSuffix + ")"}
		}
	}
	for _, pinned := range jobplan.ListObjects(task) {
		if pinned.Object == nil {
			urls = append(urls, jobplan.FormatURL(plan, pinned.BucketId, pinned.Key))
		}
	}
	if len(urls) == 0 && task.Failure.GetCode() == string(api.InputNotFound) {
		return []string{task.Failure.Message}
	}
	return urls
}

func newNoMatchError(selector input) error {
	text := selector.selection.Text
	message := fmt.Sprintf("input %s matches no object", jobplan.Location{Bucket: selector.Bucket, Key: text})
	if strings.Contains(text, "*") && !strings.Contains(text, "**") {
		message += "; * does not match a slash, but **/ matches any depth"
	}
	if selector.selection.Glob != "" {
		message += "; a wildcard does not match a leading dot"
	}
	return rpc.Errorf(rpc.Invalid, "%s", message)
}
