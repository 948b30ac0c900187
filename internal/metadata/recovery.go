package metadata

import (
	"context"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// GetRecoveryState returns the backups that a shard retains, and the state of its check after a restore.
func (c *Client) GetRecoveryState(ctx context.Context, shardID uint32) (*metadatapb.RecoveryState, error) {
	query := newTableQuery(metadatapb.Table_TABLE_RECOVERY)
	query.Shard = shardID
	answer, err := c.runQuery(ctx, lookupMethod, query)
	return answer.GetRecovery(), err
}

// ChangeRecovery applies an idempotent change in one shard. It needs a majority only, so that a backup can be taken
// while a site is lost. No copy is deleted then, and a deletion's entry is durable in both sites only with those before it.
func (c *Client) ChangeRecovery(ctx context.Context, shardID uint32, change *metadatapb.RecoveryChange) error {
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: change}}
	_, err := c.applyToShard(ctx, shardID, mutation, directMajority)
	return err
}
