package service

// A repeated command must not read what its earlier run wrote. Each plan has a digest of its INPUT arguments for each
// of its destinations, and keeps them after its removal. An output's provenance leads to that plan. See
// journal/input-order.md.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	maxConcurrentWriterCount = 64
	// maxComparedInputCount bounds the inputs that a submission compares with the arguments of one earlier job.
	maxComparedInputCount = 1 << 18
)

// jobDirectoryPattern matches each prefix of a key below an output prefix, which starts with a job's ID and a slash.
var jobDirectoryPattern = regexp.MustCompile(`^([0-9a-z]{0,20}$|[0-9a-z]{20}/)`)

// destination is the prefix of a job's --output or --publish.
type destination struct {
	flag   string
	bucket *clusterpb.Bucket
	prefix string
}

func listDestinations(plan *jobpb.Plan, outputBucket *clusterpb.Bucket) []destination {
	destinations := []destination{
		{"--output", outputBucket, plan.OutputPrefix}, {"--publish", plan.PublishBucket, plan.PublishPrefix},
	}
	return slices.DeleteFunc(destinations, func(target destination) bool { return target.bucket == nil })
}

// computeDigests returns the digest of each destination with arguments, whose order and repetitions do not count.
func computeDigests(arguments []string, destinations []destination) (digests []uint64) {
	hash := fnv.New64a()
	for _, argument := range slices.Compact(slices.Sorted(slices.Values(arguments))) {
		hash.Write(append([]byte(argument), 0))
	}
	argumentSum := hash.Sum(nil)
	for _, target := range destinations {
		hash.Reset()
		encoded := binary.BigEndian.AppendUint64(argumentSum, target.bucket.Id)
		hash.Write(fmt.Appendf(encoded, "%s %s", target.flag, target.prefix))
		digests = append(digests, hash.Sum64())
	}
	return digests
}

// listDestinationDigests derives the digests of a plan of format 3 from the inputs that it shows, if those are all.
func listDestinationDigests(plan *jobpb.Plan) []uint64 {
	if len(plan.DestinationDigests) > 0 || plan.OmittedInputCount > 0 {
		return plan.DestinationDigests
	}
	return computeDigests(plan.ShownInputs, listDestinations(plan, plan.OutputBucket))
}

// mayBeSelectedBy reports whether selector can select a key that a job writes to d.
func (d destination) mayBeSelectedBy(selector input) bool {
	remainder, isInside := strings.CutPrefix(selector.Key, d.prefix)
	switch {
	case selector.Bucket != d.bucket.Name:
		return false
	case isInside:
		return d.flag == "--publish" || jobDirectoryPattern.MatchString(remainder)
	}
	return strings.HasPrefix(d.prefix, selector.Key)
}

// findOutputBucket returns the plan's output bucket. For a dry run without one, it returns the default if that is an
// input bucket.
func findOutputBucket(plan *jobpb.Plan) *clusterpb.Bucket {
	if plan.OutputBucket != nil {
		return plan.OutputBucket
	}
	for _, bucket := range plan.Buckets {
		if bucket.OwnerId == plan.OwnerId && bucket.Name == formatUserBucketName(plan.OwnerId, 0) {
			return bucket
		}
	}
	return nil
}

// rejectOwnOutputs sets the plan's DestinationDigests. It fails with Invalid if a prefix or glob
// of snapshot selects an object that a job with one of those digests wrote to that destination, or one that this job repeats.
func (s *Service) rejectOwnOutputs(ctx context.Context, resolved *resolvedSpec, snapshot *metadata.Snapshot) error {
	plan := resolved.plan
	destinations := listDestinations(plan, findOutputBucket(plan))
	plan.DestinationDigests = computeDigests(resolved.arguments, destinations)
	for index, target := range destinations {
		if !slices.ContainsFunc(resolved.selectors, target.mayBeSelectedBy) {
			continue
		}
		bucket := metadatapb.NewBucketRef(target.bucket)
		keyByJobID, err := s.objects.Metadata.ListSnapshotWriters(ctx, snapshot, bucket, target.prefix)
		if err != nil {
			return err
		}
		newRejection := func(id, agreement string) error {
			return rpc.Errorf(rpc.Invalid, "the inputs select %s, which job %s wrote with %s "+
				"and the same %s; delete that job's outputs, narrow the inputs, or write to a prefix outside them",
				jobplan.Location{Bucket: target.bucket.Name, Key: keyByJobID[id]}, id, agreement, target.flag)
		}
		var repeatedID atomic.Pointer[string]
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentWriterCount)
		for _, id := range slices.Sorted(maps.Keys(keyByJobID)) {
			group.Go(func() error {
				writer, err := job.GetRecord(groupContext, s.objects.Metadata, id)
				if errors.Is(err, metadata.ErrNoSuchJob) || err == nil && job.IsLostWriter(writer) {
					return s.rejectLostWriter(groupContext, resolved, id, target, keyByJobID[id])
				}
				if err != nil {
					return err
				}
				if slices.Contains(listDestinationDigests(writer.Plan), plan.DestinationDigests[index]) {
					return newRejection(id, "the same INPUT arguments")
				}
				isRepeated, err := s.repeatsWriter(groupContext, resolved, writer, target, keyByJobID[id])
				if isRepeated {
					repeatedID.Store(&id)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if id := repeatedID.Load(); id != nil {
			return newRejection(*id, "the same commands, from inputs that are selected again,")
		}
	}
	return nil
}

// repeatsWriter reports whether the job has the commands and the destination of writer, which wrote key there, and
// selects inputs of writer too. One that reads only the outputs is the next round of an iteration.
func (s *Service) repeatsWriter(
	ctx context.Context, resolved *resolvedSpec, writer *jobpb.Record, target destination, key string,
) (bool, error) {
	plan, hasSameDestination := resolved.plan, strings.HasPrefix(key, target.prefix+writer.Plan.Id+"/")
	if target.flag == "--publish" {
		hasSameDestination = writer.Plan.PublishBucket.GetId() == target.bucket.Id && writer.Plan.PublishPrefix == target.prefix
	}
	if !hasSameDestination || !slices.Equal(listProvenanceCommands(writer), listProvenanceCommands(&jobpb.Record{Plan: plan})) {
		return false, nil
	}
	for _, argument := range writer.Plan.ShownInputs {
		coversArgument := func(selector input) bool {
			return selector.selection.Glob == "" && strings.HasPrefix(argument, selector.String())
		}
		if slices.Contains(resolved.arguments, argument) || slices.ContainsFunc(resolved.selectors, coversArgument) {
			return true, nil
		}
	}
	output, err := s.getPinnedOutput(ctx, plan, target, key)
	if output == nil {
		return false, err
	}
	description, _ := output.DescribeInput()
	source, err := parseLocation(jobplan.FormatInput(description, false))
	if err != nil { // A reducer has written it.
		return s.hasInputOfWriter(ctx, resolved, writer)
	}
	if !resolved.selectsInput(source) {
		return false, nil
	}
	named := jobplan.NewNamedKey(plan, jobplan.FindBucketID(plan, source.Bucket), source.Key)
	named.MayBeUnpinned = true
	sources, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, named)
	return err == nil && sources[0].Object != nil, err
}

// rejectLostWriter takes a key that job id has written, whose record a restore has lost. Its commands and arguments are
// unknown, so it fails with Invalid unless the provenance shows that the job cannot be a repetition.
func (s *Service) rejectLostWriter(ctx context.Context, resolved *resolvedSpec, id string, target destination, key string) error {
	plan := resolved.plan
	if target.flag == "--output" && !strings.HasPrefix(key, target.prefix+id+"/") {
		return nil
	}
	output, err := s.getPinnedOutput(ctx, plan, target, key)
	if output == nil {
		return err
	}
	description, _ := output.DescribeInput()
	mayRepeat := description == "" && len(plan.Stages) > 1 || description != "" && (plan.Table != nil || !jobplan.IsRowDescription(description))
	source, parseErr := parseLocation(cmp.Or(jobplan.FormatInput(description, false), output.GetAttributes().GetProvenance().GetGroupInputUrl()))
	// The source need not exist any more, since the writer had other inputs too.
	if !mayRepeat || parseErr == nil && !resolved.selectsInput(source) {
		return nil
	}
	return rpc.Errorf(rpc.Invalid, "the inputs select %s, which job %s wrote under this %s; a restore has lost that job, so it may have had the same commands; "+
		"delete its outputs, narrow the inputs, or write to a prefix outside them", jobplan.Location{Bucket: target.bucket.Name, Key: key}, id, target.flag)
}

// getPinnedOutput returns nil if the job's snapshot has no object at key.
func (s *Service) getPinnedOutput(ctx context.Context, plan *jobpb.Plan, target destination, key string) (*metadatapb.Object, error) {
	outputs, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, jobplan.NewNamedKey(plan, target.bucket.Id, key))
	if err != nil || outputs[0].Object == nil {
		return nil, err
	}
	outputs[0].Object.Key = key
	return outputs[0].Object, nil
}

// hasInputOfWriter reports whether the job's snapshot has an input that one of writer's arguments has selected too.
func (s *Service) hasInputOfWriter(ctx context.Context, resolved *resolvedSpec, writer *jobpb.Record) (bool, error) {
	var earlier []input
	for _, argument := range writer.Plan.ShownInputs {
		location, err := parseLocation(argument)
		if err != nil {
			continue // It describes a sheet.
		}
		selections, _ := glob.Resolve(location.Key, nil) // An invalid pattern has named a stored key.
		for _, selection := range append(selections, glob.Selection{Prefix: location.Key}) {
			if prefix := (jobplan.Location{Bucket: location.Bucket, Key: selection.Prefix}); resolved.maySelectUnder(prefix) {
				earlier = append(earlier, input{Location: prefix, selection: &selection})
			}
		}
	}
	if len(earlier) == 0 {
		return false, nil
	}
	// A retry has the snapshot of its first job, so its own submission time says nothing about its inputs.
	if writer.PinOwnerId != "" {
		pinOwner, err := job.GetRecord(ctx, s.objects.Metadata, writer.PinOwnerId)
		if err == nil {
			writer = pinOwner
		} else if !errors.Is(err, metadata.ErrNoSuchJob) {
			return false, err
		}
	}
	errFound, plan := errors.New("found an input of the writer"), resolved.plan
	errLimit := errors.New("compared the limit of inputs")
	var comparedCount atomic.Int64
	findInput := func(shard uint32, page metadata.SnapshotPage) error {
		var later []*metadatapb.NamedKey
		for _, pinned := range page.Objects {
			selectsKey := func(selector input) bool {
				return selector.selection.Matches(pinned.Key) && selector.Bucket == jobplan.GetBucket(plan, pinned.BucketId).GetName()
			}
			if pinned.Object == nil || !slices.ContainsFunc(earlier, selectsKey) {
				continue
			}
			if pinned.Object.ModifiedUnixMs <= writer.SubmittedUnixMs {
				return errFound
			}
			later = append(later, jobplan.NewNamedKey(plan, pinned.BucketId, pinned.Key))
		}
		// A queued writer took its snapshot after its submission. An object after that, such as its
		// output or the next batch of a running total, was not among its inputs.
		if indexes := writer.Plan.SnapshotIndexes; len(later) > 0 && int(shard) < len(indexes) {
			versions, err := jobplan.GetPinnedObjects(ctx, s.objects.Metadata, plan, later...)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(versions, func(pinned *metadatapb.PinnedObject) bool {
				return pinned.Object != nil && pinned.Object.Index <= indexes[shard]
			}) {
				return errFound
			}
		}
		if comparedCount.Add(int64(len(page.Objects))) > maxComparedInputCount {
			return errLimit
		}
		return nil
	}
	snapshot := &metadata.Snapshot{ID: plan.SnapshotId, Indexes: plan.SnapshotIndexes}
	group, groupContext := errgroup.WithContext(ctx)
	for shard := range uint32(len(snapshot.Indexes)) {
		visit := func(page metadata.SnapshotPage) error { return findInput(shard, page) }
		group.Go(func() error { return s.objects.Metadata.ScanSnapshot(groupContext, snapshot, shard, nil, visit) })
	}
	err := group.Wait()
	if isFound := errors.Is(err, errFound); isFound || errors.Is(err, errLimit) {
		return isFound, nil
	}
	return false, err
}

// maySelectUnder reports whether an INPUT argument can select a key that starts with prefix.
func (r *resolvedSpec) maySelectUnder(prefix jobplan.Location) bool {
	overlapsPrefix := func(selector input) bool {
		return selector.Bucket == prefix.Bucket && (strings.HasPrefix(selector.Key, prefix.Key) || strings.HasPrefix(prefix.Key, selector.Key))
	}
	hasPrefix := func(named *metadatapb.NamedKey) bool {
		return !named.LookupOnly && strings.HasPrefix(named.Key, prefix.Key)
	}
	return slices.ContainsFunc(r.selectors, overlapsPrefix) || slices.ContainsFunc(r.snapshot.Keys, hasPrefix)
}

// selectsInput reports whether an INPUT argument covers location. The snapshot also pins assets and sidecars.
func (r *resolvedSpec) selectsInput(location jobplan.Location) bool {
	matchesKey := func(selector input) bool {
		return selector.Bucket == location.Bucket && selector.selection.Matches(location.Key)
	}
	namesKey := func(named *metadatapb.NamedKey) bool {
		return !named.LookupOnly && named.Key == location.Key && jobplan.GetBucket(r.plan, named.Bucket.GetId()).GetName() == location.Bucket
	}
	return slices.ContainsFunc(r.selectors, matchesKey) || slices.ContainsFunc(r.snapshot.Keys, namesKey)
}
