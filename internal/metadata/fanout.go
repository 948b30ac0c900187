package metadata

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRequestsPerShard bounds the concurrent requests over one list of items.
const maxRequestsPerShard = 8

func (c *Client) forEachShard(ctx context.Context, run func(ctx context.Context, shardID uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for shardID := range c.GetShardCount() {
		group.Go(func() error { return run(ctx, shardID) })
	}
	return group.Wait()
}

func forEachChunk[Item any](ctx context.Context, items []Item, chunkSize int, run func(context.Context, []Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestsPerShard)
	for chunk := range slices.Chunk(items, chunkSize) {
		group.Go(func() error { return run(ctx, chunk) })
	}
	return group.Wait()
}

// lookUpByShard returns one result for each of items, in order. lookUp receives chunks of one shard's items.
func lookUpByShard[Item, Result any](ctx context.Context, c *Client, items []Item, getShard func(Item) uint32,
	lookUp func(ctx context.Context, shardID uint32, chunk []Item) ([]Result, error), chunkSize int,
) ([]Result, error) {
	positionsByShard := make([][]int, len(c.shards))
	for position, item := range items {
		shardID := getShard(item)
		if shardID >= c.GetShardCount() {
			return nil, rpc.Errorf(rpc.Invalid, "item %d names shard %d; the cluster has %d", position, shardID, len(c.shards))
		}
		positionsByShard[shardID] = append(positionsByShard[shardID], position)
	}
	results := make([]Result, len(items))
	err := c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		return forEachChunk(ctx, positionsByShard[shardID], chunkSize, func(ctx context.Context, positions []int) error {
			chunk := make([]Item, len(positions))
			for offset, position := range positions {
				chunk[offset] = items[position]
			}
			chunkResults, err := lookUp(ctx, shardID, chunk)
			if err != nil {
				return err
			}
			if len(chunkResults) != len(chunk) {
				return fmt.Errorf("shard %d answered %d of %d lookups", shardID, len(chunkResults), len(chunk))
			}
			for offset, position := range positions {
				results[position] = chunkResults[offset]
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}
