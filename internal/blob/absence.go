package blob

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// AreAllCopiesAbsent reports whether source has copies, and each holder answers within timeout that it lacks its own.
func (c *Client) AreAllCopiesAbsent(ctx context.Context, source *blobpb.Blob, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return len(source.GetCopies()) > 0 && !slices.ContainsFunc(source.Copies, func(stored *blobpb.Copy) bool {
		results, err := c.CheckCopies(ctx, rpc.NodeID(stored.Node), []*blobpb.WriteID{stored.Id}, false)
		return err != nil || len(results) != 1 || rpc.GetCode(results[0]) != rpc.Absent
	})
}
