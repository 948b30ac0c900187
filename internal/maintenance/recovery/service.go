package recovery

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// Service is safe for concurrent use. Each method can be repeated after an unknown outcome.
type Service struct {
	objects       *object.Service
	member        *cluster.Member
	administrator *topology.Administrator
}

// NewService returns the Service of a gateway.
func NewService(objects *object.Service, administrator *topology.Administrator) *Service {
	return &Service{objects: objects, member: objects.Member, administrator: administrator}
}

// forEachShard calls all shards at once, whether or not some fail.
func forEachShard(ctx context.Context, records *metadata.Client, call func(context.Context, uint32) error) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var calls errgroup.Group
	for shardID := range records.GetShardCount() {
		calls.Go(func() error { return call(ctx, shardID) })
	}
	return calls.Wait()
}

// readStates returns the state of each shard.
func readStates(ctx context.Context, records *metadata.Client) ([]*metadatapb.RecoveryState, error) {
	states := make([]*metadatapb.RecoveryState, records.GetShardCount())
	return states, forEachShard(ctx, records, func(ctx context.Context, shardID uint32) (err error) {
		states[shardID], err = records.GetRecoveryState(ctx, shardID)
		return err
	})
}

func changeAllShards(ctx context.Context, records *metadata.Client, change *metadatapb.RecoveryChange) error {
	return forEachShard(ctx, records, func(ctx context.Context, shardID uint32) error {
		return records.ChangeRecovery(ctx, shardID, change)
	})
}
