package cluster

// A map may lack a bucket because the control group was rolled back and no mark has shown that yet. So the deletion
// of a bucket leaves a tombstone in the control database, outside the map, and shards drop its records only for that.

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

const tombstonePrefix = "d"

// readTombstoneMethod fails with Absent if the bucket's ID has no tombstone.
var readTombstoneMethod = rpc.NewMethod[clusterpb.Bucket, rpc.Empty]("cluster.ReadTombstone", rpc.Control)

// writeTombstone does nothing unless command has deleted a bucket. rows are those of command.
func writeTombstone(batch *pebble.Batch, command *clusterpb.Command, rows []*clusterpb.Row) error {
	deletion := command.GetFinishBucketDeletion()
	if deletion == nil || len(rows) == 0 || command.FormatVersion < format.Version3 {
		return nil
	}
	return batch.Set(encodeNumericKey(tombstonePrefix, deletion.Id), nil, nil)
}

func (s *ControlServer) handleReadTombstone(ctx context.Context, _ rpc.NodeID, bucket *clusterpb.Bucket) (*rpc.Empty, error) {
	group, err := s.getGroup()
	if err != nil {
		return nil, err
	}
	var exists bool
	err = group.Read(ctx, func(database *pebble.DB) (err error) {
		_, exists, err = getValue(database, encodeNumericKey(tombstonePrefix, bucket.Id))
		return err
	})
	if err == nil && !exists {
		return nil, rpc.Errorf(rpc.Absent, "bucket %d has no tombstone", bucket.Id)
	}
	return &rpc.Empty{}, err
}

// HasBucketTombstone reports whether the control group has recorded the deletion of a bucket. It is a linearizable read.
func (m *Member) HasBucketTombstone(ctx context.Context, id uint64) (bool, error) {
	_, err := consensus.Route(ctx, m.router, ControlGroup, func(ctx context.Context, replica rpc.NodeID) (*rpc.Empty, error) {
		return readTombstoneMethod.Call(ctx, m.transport, replica, &clusterpb.Bucket{Id: id})
	})
	if rpc.GetCode(err) == rpc.Absent {
		return false, nil
	}
	return err == nil, err
}

// IsBucketPresumedDeleted reports whether the map lacks a bucket whose ID its epoch has passed.
// Unless the control group was rolled back, that bucket has been deleted, possibly by a version that wrote no tombstones.
func (m *Map) IsBucketPresumedDeleted(id uint64) bool {
	return m.GetBucketByID(id) == nil && id > m.settings.GetRecoveryVersion() && id <= computeID(m.version)
}
