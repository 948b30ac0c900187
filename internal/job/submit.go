package job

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
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// timeoutPerNamedKey extends the timeout of a submission with a long input list.
	timeoutPerNamedKey = 50 * time.Microsecond
	// claimTimeout bounds the wait for a scheduler, after which the gateway starts the job without one.
	claimTimeout = 2 * time.Second
	// dryRunTimeout bounds the listing of a dry run's inputs.
	dryRunTimeout = 5 * time.Minute
	// maxSubmissionCount bounds the unfinished submissions of one token.
	maxSubmissionCount = 256
)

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
	keyCount := (len(spec.Inputs) + len(spec.LiteralInputs)) * (1 + len(spec.Sidecars))
	return min(requestTimeout+time.Duration(keyCount)*timeoutPerNamedKey, abandonTimeout/2)
}

// SubmitJob pins the inputs and starts the job. Requests of one user with one token start one job.
func (s *Service) SubmitJob(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (id string, err error) {
	ctx, cancel := context.WithTimeout(ctx, getSubmitTimeout(&request.Spec))
	defer cancel()
	if id, err = computeJobID(user, request.Token); err != nil {
		return "", err
	}
	resolved, err := s.resolveSpec(ctx, user, id, &request.Spec)
	if err != nil {
		return "", err
	}
	if resolved.plan.OutputBucket == nil {
		if resolved.plan.OutputBucket, err = s.EnsureUserBucket(ctx, user); err != nil {
			return "", err
		}
	}
	digest, err := computeRequestDigest(&request.Spec)
	if err != nil {
		return "", err
	}
	resolved.snapshot.OpenJobID = id
	record, err := s.pinInputs(ctx, &jobpb.Record{RequestDigest: digest, OwnerName: user.Name}, resolved)
	if err != nil {
		return "", err
	}
	if record, err = s.startJob(ctx, record, resolved.plan); err != nil {
		return "", err
	}
	if snapshotID := resolved.plan.SnapshotId; snapshotID != "" && snapshotID != record.Plan.SnapshotId {
		s.releaseSnapshot(ctx, snapshotID) // A concurrent duplicate started the job.
	}
	return getSubmissionResult(record)
}

func getSubmissionResult(record *jobpb.Record) (id string, err error) {
	switch {
	case record.State == jobpb.State_STATE_REJECTED:
		return "", rpc.Errorf(rpc.Invalid, "%s", record.Error)
	case record.Removed:
		return "", rpc.Errorf(rpc.Conflict, "job %s of this token has been removed", record.Plan.Id)
	}
	return record.Plan.Id, nil
}

// createRecord stores the record of a new submission, or returns the record of an earlier one with the
// same token. If that one is unfinished, it takes over the new record's snapshot IDs.
func (s *Service) createRecord(ctx context.Context, record *jobpb.Record) (*jobpb.Record, error) {
	record.SubmittedUnixMs, record.Progress = time.Now().UnixMilli(), &jobpb.Progress{}
	err := PutRecord(ctx, s.objects.Metadata, record)
	if !errors.Is(err, metadata.ErrJobRevision) {
		return record, err
	}
	existing, err := GetRecord(ctx, s.objects.Metadata, record.Plan.Id)
	if err != nil {
		return nil, err
	}
	return UpdateRecord(ctx, s.objects.Metadata, existing, func(existing *jobpb.Record) error {
		switch {
		case !bytes.Equal(existing.RequestDigest, record.RequestDigest):
			return rpc.Errorf(rpc.Conflict, "the token was already used for job %s with another request", record.Plan.Id)
		case existing.State != jobpb.State_STATE_SUBMITTING:
		case len(existing.OwnedSnapshotIds) >= maxSubmissionCount:
			return rpc.Errorf(rpc.Conflict, "the token has %d unfinished submissions; submit with a new token", maxSubmissionCount)
		default:
			existing.SubmittedUnixMs = record.SubmittedUnixMs
			existing.OwnedSnapshotIds = append(existing.OwnedSnapshotIds, record.OwnedSnapshotIds...)
		}
		return nil
	})
}

// pinInputs records a snapshot ID and then pins that snapshot, so that every pin can be found from a record.
// If the returned record is still submitting, resolved.plan names a snapshot in which all selectors match.
func (s *Service) pinInputs(ctx context.Context, record *jobpb.Record, resolved *resolvedSpec) (*jobpb.Record, error) {
	plan := resolved.plan
	resolved.snapshot.ID = plan.Id + "." + strings.ToLower(rand.Text()[:12])
	record.Plan, record.OwnedSnapshotIds = proto.CloneOf(plan), []string{resolved.snapshot.ID}
	record, err := s.createRecord(ctx, record)
	if err != nil || record.State != jobpb.State_STATE_SUBMITTING {
		return record, err
	}
	reason, err := s.pinSnapshot(ctx, resolved)
	if err != nil {
		go s.releaseSnapshot(ctx, resolved.snapshot.ID)
		return nil, err
	}
	if reason != "" {
		return s.rejectSubmission(ctx, record, reason)
	}
	return record, nil
}

// pinSnapshot pins resolved.snapshot and stores it in resolved.plan. It returns the reason to reject the job, if any.
func (s *Service) pinSnapshot(ctx context.Context, resolved *resolvedSpec) (reason string, err error) {
	plan := resolved.plan
	snapshot, err := s.objects.Metadata.PinSnapshot(ctx, resolved.snapshot)
	if errors.Is(err, metadata.ErrStaleBucket) {
		_, refreshErr := s.objects.RefreshMap(ctx)
		return "", cmp.Or(refreshErr, rpc.Errorf(rpc.NotReady, "an input bucket is being deleted: %w", err))
	}
	if err != nil {
		return "", err
	}
	plan.SnapshotId, plan.SnapshotIndexes = snapshot.ID, snapshot.Indexes
	for index, url := range resolved.selectorURLs {
		if !snapshot.SelectorMatched[index] {
			return "input " + url + " matches no object", nil
		}
	}
	assets, err := GetPinnedObjects(ctx, s.objects.Metadata, plan, plan.Assets...)
	for _, asset := range assets {
		if asset.Object == nil {
			return "asset " + FormatURL(plan, asset.BucketId, asset.Key) + " does not exist", nil
		}
	}
	return "", err
}

func (s *Service) rejectSubmission(ctx context.Context, record *jobpb.Record, reason string) (*jobpb.Record, error) {
	return UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		if record.State == jobpb.State_STATE_SUBMITTING {
			markRejected(record, reason, time.Now())
		}
		return nil
	})
}

// releaseSnapshot releases a snapshot that no job uses. If it fails, CleanUp releases the snapshot later.
func (s *Service) releaseSnapshot(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	if err := s.objects.Metadata.ReleaseSnapshot(ctx, id); err != nil {
		s.logger.Warn("release of an unused snapshot is deferred", "snapshot", id, "error", err)
	}
}

// startJob makes a submitting job run with plan, unless a concurrent request decides first, and returns the
// decided record. The scheduler's claim is the write that starts the job, so that it overlaps the first scan.
func (s *Service) startJob(ctx context.Context, record *jobpb.Record, plan *jobpb.Plan) (*jobpb.Record, error) {
	if record.State != jobpb.State_STATE_SUBMITTING {
		return record, nil
	}
	markRunning := func(record *jobpb.Record) error {
		if record.State == jobpb.State_STATE_SUBMITTING {
			record.State, record.Plan = jobpb.State_STATE_RUNNING, plan
		}
		return nil
	}
	running := proto.CloneOf(record)
	_ = markRunning(running)
	if s.notifyScheduler(ctx, running) == nil {
		return running, nil
	}
	record, err := UpdateRecord(ctx, s.objects.Metadata, record, markRunning)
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
		scheduler = ChooseScheduler(member, record.Plan.Id, member.GetTransport().Self().Site)
	}
	if scheduler == 0 {
		return rpc.Errorf(rpc.Unreachable, "no scheduler is live")
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	_, err := NotifyMethod.Call(ctx, member.GetTransport(), scheduler, record)
	return err
}

// DryRunJob describes the inputs that spec selects now, and runs nothing.
func (s *Service) DryRunJob(ctx context.Context, user *clusterpb.User, spec *api.JobSpec) (*api.DryRun, error) {
	pinContext, cancelPin := context.WithTimeout(ctx, getSubmitTimeout(spec))
	defer cancelPin()
	id, err := computeJobID(user, "")
	if err != nil {
		return nil, err
	}
	resolved, err := s.resolveSpec(pinContext, user, id, spec)
	if err != nil {
		return nil, err
	}
	// The record stays submitting, so CleanUp removes it as it does any abandoned submission.
	record, err := s.pinInputs(pinContext, &jobpb.Record{}, resolved)
	if err != nil {
		return nil, err
	}
	defer s.releaseSnapshot(ctx, resolved.snapshot.ID)
	if _, err := getSubmissionResult(record); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dryRunTimeout)
	defer cancel()
	return s.describeInputs(ctx, resolved.plan)
}

func (s *Service) describeInputs(ctx context.Context, plan *jobpb.Plan) (*api.DryRun, error) {
	description := &api.DryRun{Missing: []string{}}
	var mutex sync.Mutex
	err := ScanInputs(ctx, s.objects.Metadata, plan, func(tasks []*jobpb.Task) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, task := range tasks {
			description.InputCount++
			description.InputBytes += task.Input.Object.GetBlob().GetSize()
			if task.Failure != nil {
				description.Missing = append(description.Missing, listMissingObjects(plan, task)...)
			}
		}
		return nil
	})
	slices.Sort(description.Missing)
	return description, err
}

func listMissingObjects(plan *jobpb.Plan, task *jobpb.Task) (urls []string) {
	inputURL := FormatURL(plan, task.Input.BucketId, task.Input.Key)
	if task.Input.Object == nil {
		return []string{inputURL}
	}
	if _, unmatched := listSidecarKeys(plan.Sidecars, task.Input.Key); unmatched != nil {
		return []string{inputURL + " (sidecar " + unmatched.OldSuffix + "=" + unmatched.NewSuffix + ")"}
	}
	for _, sidecar := range task.Sidecars {
		if sidecar.Object == nil {
			urls = append(urls, FormatURL(plan, sidecar.BucketId, sidecar.Key))
		}
	}
	return urls
}
