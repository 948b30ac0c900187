package recovery

// Salvage turns the copies that a restore has left without a record into new objects. It deletes nothing.

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"

	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	salvagePrefix     = "lost+found/"
	salvageTimeFormat = "20060102T150405.000Z"
	// originalKeyHeader holds the percent-encoded key of a salvaged object whose name is too long for it.
	originalKeyHeader = "x-amz-meta-original-key"
)

const (
	maxConcurrentSalvages = 32
	salvageCursorFormat   = "%x-%x-%x"
)

// openSalvageBucket creates an absent bucket. It refuses a user's bucket, because that will hold all users' objects.
func (s *Service) openSalvageBucket(ctx context.Context, name string, userID uint64) (*clusterpb.Bucket, error) {
	bucket, err := s.objects.ResolveBucket(ctx, name)
	if errors.Is(err, object.ErrNoSuchBucket) {
		if bucket, err = s.objects.CreateBucket(ctx, name, userID); errors.Is(err, object.ErrBucketExists) {
			bucket, err = s.objects.ResolveBucket(ctx, name)
		}
	}
	if err == nil && !s.member.GetMap().GetUser(bucket.OwnerId).GetAdministrator() {
		return nil, rpc.Errorf(rpc.Invalid,
			"bucket %s does not belong to an administrator, and its owner could read every salvaged object", name)
	}
	return bucket, err
}

// SalvagePage salvages one page of a node's kept copies. It creates an absent bucket for the administrator with userID.
func (s *Service) SalvagePage(ctx context.Context, userID uint64, request *api.SalvageRequest) (*api.SalvageReport, error) {
	after := &blobpb.WriteID{}
	if _, err := fmt.Sscanf(request.Cursor, salvageCursorFormat, &after.Shard, &after.Writer,
		&after.Sequence); err != nil && request.Cursor != "" {
		return nil, rpc.Errorf(rpc.Invalid, "cursor is %q, expected the field next of a report", request.Cursor)
	}
	if request.Cursor == "" {
		stepCtx, cancel := object.WithStepTimeout(ctx)
		defer cancel()
		if err := s.member.StartSalvage(stepCtx); err != nil {
			return nil, err
		}
	}
	if err := s.waitForStagedFileRemoval(ctx); err != nil {
		return nil, err
	}
	page, err := maintenance.ListKeptMethod.Call(ctx, s.member.GetTransport(), rpc.ComputeNodeID(request.Node), after)
	if err != nil {
		return nil, err
	}
	if len(page.Labels) != len(page.Blobs) {
		return nil, fmt.Errorf("node %s listed %d copies with %d labels", request.Node, len(page.Blobs), len(page.Labels))
	}
	report := &api.SalvageReport{CopyCount: int64(len(page.Blobs)) + page.DamagedCount, DamagedCount: page.DamagedCount}
	if next := page.Next; next != nil {
		report.Next = fmt.Sprintf(salvageCursorFormat, next.Shard, next.Writer, next.Sequence)
	}
	if len(page.Blobs) == 0 {
		return report, nil
	}
	bucket, err := s.openSalvageBucket(ctx, request.Bucket, userID)
	if err != nil {
		return nil, err
	}
	var createdCount, damagedCount atomic.Int64
	salvages, ctx := errgroup.WithContext(ctx)
	salvages.SetLimit(maxConcurrentSalvages)
	for index, kept := range page.Blobs {
		salvages.Go(func() error {
			isNew, err := SalvageBlob(ctx, s.objects, bucket, kept, page.Labels[index])
			if blob.IsDamage(err) {
				damagedCount.Add(1)
				return nil
			}
			if isNew {
				createdCount.Add(1)
			}
			return err
		})
	}
	err = salvages.Wait()
	report.CreatedCount, report.DamagedCount = createdCount.Load(), report.DamagedCount+damagedCount.Load()
	return report, err
}

// waitForStagedFileRemoval returns once the restored shards have dropped the records of their staged files. Until then
// the copies of a file that was published after the backup count as referenced.
func (s *Service) waitForStagedFileRemoval(ctx context.Context) error {
	for ; ; wait.Pause(ctx, decisionPollInterval) {
		if states, err := readStates(ctx, s.objects.Metadata); err != nil || !slices.ContainsFunc(states, hasObsoleteIntermediates) {
			return err
		}
	}
}

func hasObsoleteIntermediates(state *metadatapb.RecoveryState) bool {
	return state.ObsoleteIntermediateIndex != 0
}

// findContent returns the current version of key if it has the size and checksum of content, and otherwise nil.
func findContent(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string,
	content *blobpb.Blob,
) (*metadatapb.Object, error) {
	current, err := objects.GetObject(ctx, bucket, key)
	if errors.Is(err, metadata.ErrNoSuchKey) ||
		err == nil && (current.Blob.GetSize() != content.Size || current.Blob.GetChecksum() != content.Checksum) {
		return nil, nil
	}
	return current, err
}

// formatSalvageKey returns the same key for all copies of a version. The keys of one object sort by time.
func formatSalvageKey(target *clusterpb.Bucket, kept *blobpb.Blob, label *blobpb.Label) (key string, isTruncated bool) {
	if label.Version == nil {
		return fmt.Sprintf("%s_unnamed/%016x-%d", salvagePrefix, kept.Checksum, kept.Size), false
	}
	if label.Bucket == target.Name && strings.HasPrefix(label.Key, salvagePrefix) {
		return label.Key, false // A later restore has undone an earlier salvage.
	}
	suffix := fmt.Sprintf("~%s-%08x", time.UnixMilli(label.UnixMs).UTC().Format(salvageTimeFormat), uint32(kept.Checksum))
	if label.UploadId != "" {
		suffix = fmt.Sprintf("~upload-%s/part-%05d%s", label.UploadId, label.PartNumber, suffix)
	}
	name := salvagePrefix + label.Bucket + "/" + label.Key
	if limit := metadata.MaxKeyBytes - len(suffix); len(name) > limit {
		return strings.ToValidUTF8(name[:limit], "") + suffix, true
	}
	return name + suffix, false
}

// SalvageBlob stores the verified bytes of a kept blob in target, unless they are there already or readable under their
// own key. It changes the content of no key, and skips a job's intermediate data.
func SalvageBlob(ctx context.Context, objects *object.Service, target *clusterpb.Bucket, kept *blobpb.Blob,
	label *blobpb.Label,
) (isNew bool, err error) {
	if label.Version != nil && label.Bucket == "" {
		return false, nil
	}
	if original := objects.Member.GetMap().GetBucket(label.Bucket); original != nil && label.UploadId == "" {
		// A restored record may name copies that have since been moved.
		current, err := findContent(ctx, objects, original, label.Key, kept)
		if err != nil || current != nil && len(objects.ListConfirmedCopies(ctx, original, current)) > 0 {
			return false, err
		}
	}
	key, isTruncated := formatSalvageKey(target, kept, label)
	attributes := &metadatapb.Attributes{}
	if attributes.UnmarshalVT(label.Attributes) != nil {
		attributes = &metadatapb.Attributes{}
	}
	if isTruncated {
		attributes.Headers = append(attributes.Headers, &metadatapb.Pair{Name: originalKeyHeader, Value: url.PathEscape(label.Key)})
	}
	if isNew, err = copyKeptBlob(ctx, objects, target, key, attributes, kept); err != nil {
		return false, fmt.Errorf("store %q: %w", key, err)
	}
	return isNew, nil
}

func copyKeptBlob(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string,
	attributes *metadatapb.Attributes, kept *blobpb.Blob,
) (isNew bool, err error) {
	condition := &metadatapb.Condition{MustNotExist: true}
	if current, err := findContent(ctx, objects, bucket, key, kept); err != nil ||
		current != nil && len(objects.ListConfirmedCopies(ctx, bucket, current)) > 0 {
		return false, err
	} else if current != nil {
		// A restore has brought back the record of an earlier salvage, whose copies have moved or been deleted.
		condition, attributes = &metadatapb.Condition{Etag: current.FormatETag()}, current.Attributes
	}
	writer := objects.NewWriter(ctx, bucket, key, object.WriteOptions{SizeHint: kept.Size})
	defer writer.Close()
	if kept.Size > 0 {
		reader, err := objects.Blobs.OpenReader(ctx, kept, 0, kept.Size)
		if err != nil {
			return false, err
		}
		defer reader.Close()
		if _, err := writer.ReadFrom(reader); err != nil {
			return false, err
		}
	}
	_, err = writer.CommitObject(attributes, condition)
	if errors.Is(err, metadata.ErrPreconditionFailed) {
		if current, _ := findContent(ctx, objects, bucket, key,
			kept); current != nil { // After an error, the first one stands.
			return false, nil
		}
	}
	return err == nil, err
}

// CollectGarbage is maintenance.Collect. It deletes no kept copy while a restored record or an unfinished salvage may need one.
// acceptDataLoss gives up that salvage.
func (s *Service) CollectGarbage(ctx context.Context, deleteKept, acceptDataLoss bool) (*api.CollectionReport, error) {
	if deleteKept {
		if err := s.waitForCheck(ctx); err != nil {
			return nil, err
		}
		if clusterMap, err := s.objects.RefreshMap(ctx); err != nil {
			return nil, err
		} else if clusterMap.IsSalvageStarted() && !acceptDataLoss {
			return nil, rpc.Errorf(rpc.Conflict, "a salvage has not finished, and the kept copies may be the only ones of confirmed writes; "+
				"repeat 'mobula admin salvage', or pass --accept-data-loss")
		}
	}
	report, err := maintenance.Collect(ctx, s.objects, deleteKept)
	if err == nil && deleteKept && len(report.SkippedNodes) == 0 {
		err = s.FinishSalvage(ctx)
	}
	return report, err
}

// FinishSalvage declares that the kept copies of all storage nodes have been salvaged.
func (s *Service) FinishSalvage(ctx context.Context) error {
	ctx, cancel := object.WithStepTimeout(ctx)
	defer cancel()
	return s.member.SetSalvagePending(ctx, false)
}

func (s *Service) waitForCheck(ctx context.Context) error {
	for deadline := time.Now().Add(object.RequestTimeout); ; wait.Pause(ctx, pollInterval) {
		states, err := readStates(ctx, s.objects.Metadata)
		if err != nil {
			return err
		}
		switch status := s.summarizeStates(states); {
		case !status.Checking && status.UnreadableCount == 0:
			return nil
		case time.Now().Before(deadline):
		case status.Checking:
			return rpc.Errorf(rpc.NotReady, "the restored records are being checked, and may need the kept copies")
		default:
			return rpc.Errorf(rpc.Conflict, "%d restored objects have no intact copy, and may need the kept copies; "+
				"start their nodes, or delete the objects that 'mobula admin fsck' lists", status.UnreadableCount)
		}
	}
}
