package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func buildSetLifecycle(bucketID uint64, ruleCount int, formatVersion uint32) *clusterpb.Command {
	rules := slices.Repeat([]*clusterpb.LifecycleRule{{Prefix: strings.Repeat("p", 1024)}}, ruleCount)
	return &clusterpb.Command{FormatVersion: formatVersion, Operation: &clusterpb.Command_SetLifecycle{SetLifecycle: &clusterpb.Bucket{Id: bucketID, LifecycleRules: rules}}}
}

func TestMapLargerThanAMessageIsReadInPages(t *testing.T) {
	r := newTestReplica(t)
	var ids []uint64
	for index := range 70 {
		ids = append(ids, r.expect(rpc.OK, buildCreateBucket(fmt.Sprint("bucket-", index))).GetBucket().Id)
		r.expect(rpc.OK, buildSetLifecycle(ids[index], MaxLifecycleRuleCount, format.Version2))
	}
	delta, err := readCompleteDelta(&clusterpb.MapCursor{WithCredentials: true}, func(cursor *clusterpb.MapCursor) (*clusterpb.MapDelta, error) {
		// One bucket is recreated between any two messages.
		r.expect(rpc.OK, buildFinishDeletion(ids[0], r.expect(rpc.OK, buildBeginDeletion(ids[0])).GetBucket().Generation))
		ids[0] = r.expect(rpc.OK, buildCreateBucket("bucket-0")).GetBucket().Id
		message := r.buildDelta(cursor)
		require.Less(t, message.SizeVT(), rpc.MaxMessageSize)
		return message, nil
	})
	require.NoError(t, err)
	require.Greater(t, delta.SizeVT(), rpc.MaxMessageSize)
	require.Equal(t, formatMap(r.getMap(), true), formatMap(new(Map).applyDelta(delta), true))

	r.expect(rpc.Invalid, buildSetLifecycle(ids[0], 1, format.Version3))
	require.Empty(t, r.expect(rpc.OK, buildSetLifecycle(ids[1], 1, format.Version3)).GetBucket().LifecycleRules)
	require.Len(t, r.getMap().GetBucket("bucket-1").LifecycleRules, 1)
	require.LessOrEqual(t, sumRowBytes(r.changes), maxRetainedChangeBytes)
}
