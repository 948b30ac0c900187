package table

// A submission writes the table's object, pins it with its inputs, and deletes its key. The version then lasts exactly
// as long as the snapshot, so a retry has it too.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// keyPrefix lies in jobplan.SharedBucket, where it is no job's ID.
const keyPrefix = "tables/"

// ErrUnusable means that the job's tasks can never be listed.
var ErrUnusable = errors.New("the job's tasks cannot be listed")

// StartStore adds the object to plan, and starts to write it. It returns the key that the snapshot must pin.
func (b *Builder) StartStore(
	ctx context.Context, objects *object.Service, plan *jobpb.Plan,
) (key *metadatapb.NamedKey, waitForWrite func() error) {
	location := &jobpb.TableLocation{BucketId: jobplan.SharedBucket.Id, Key: keyPrefix + rand.Text()}
	plan.Table, plan.Buckets = location, append(plan.Buckets, jobplan.SharedBucket)
	var group errgroup.Group
	group.Go(func() error { return b.writeObject(ctx, objects, location) })
	key = jobplan.NewNamedKey(plan, location.BucketId, location.Key)
	key.LookupOnly = true
	return key, group.Wait
}

// writeObject sets the size of the header in location.
func (b *Builder) writeObject(ctx context.Context, objects *object.Service, location *jobpb.TableLocation) error {
	header, pages, err := b.encode()
	if err != nil {
		return err
	}
	location.HeaderSize = int64(len(header))
	options := object.WriteOptions{SizeHint: int64(len(header) + len(pages))}
	writer := objects.NewWriter(ctx, jobplan.SharedBucket, location.Key, options)
	defer writer.Close()
	for _, part := range [][]byte{header, pages} {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	writer.Finish()
	_, err = writer.CommitObject(nil, nil)
	return err
}

// DeleteKey follows the snapshot, or its failure.
func DeleteKey(ctx context.Context, objects *object.Service, key string) error {
	return objects.DeleteObject(ctx, jobplan.SharedBucket, key, nil)
}

// SweepKeys deletes the keys that interrupted submissions wrote before cutoff. That cannot harm a job: its snapshot
// retains the version, or else its submission fails.
func SweepKeys(ctx context.Context, records *metadata.Client, cutoff time.Time) error {
	bucket := metadatapb.NewBucketRef(jobplan.SharedBucket)
	listing, err := records.ListObjects(ctx, bucket, metadata.ListOptions{Prefix: keyPrefix, Limit: 1000})
	if err != nil {
		return err
	}
	for _, stored := range listing.Objects {
		if err == nil && stored.ModifiedUnixMs < cutoff.UnixMilli() {
			err = records.DeletePrefix(ctx, bucket.Id, stored.Key)
		}
	}
	return err
}

// GetPinnedObject returns the version of the plan's table. It fails with ErrUnusable if the snapshot lacks it.
func GetPinnedObject(
	ctx context.Context, records *metadata.Client, plan *jobpb.Plan,
) (*metadatapb.PinnedObject, error) {
	key := jobplan.NewNamedKey(plan, plan.Table.BucketId, plan.Table.Key)
	pinned, err := jobplan.GetPinnedObjects(ctx, records, plan, key)
	if err != nil {
		return nil, err
	}
	if pinned[0].Object == nil {
		return nil, fmt.Errorf("%w: snapshot %s lacks the job's table", ErrUnusable, plan.SnapshotId)
	}
	return pinned[0], nil
}

// readMessage decodes a range of the table's object.
func (s *tableSource) readMessage(
	ctx context.Context, start, end int64, message interface{ UnmarshalVT([]byte) error },
) error {
	if s.pinned == nil {
		return message.UnmarshalVT(s.content[start:end])
	}
	extent := shuffle.NewPinnedExtent(s.plan, s.pinned)
	extent.Offset, extent.Length = start, end-start
	encoded := bytes.NewBuffer(make([]byte, 0, extent.Length))
	err := shuffle.CopyExtent(ctx, s.objects, extent, encoded)
	if errors.Is(err, shuffle.ErrUnavailable) {
		return fmt.Errorf("%w: its table is lost: %w", ErrUnusable, err)
	} else if err != nil {
		return err
	}
	return message.UnmarshalVT(encoded.Bytes())
}
