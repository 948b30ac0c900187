package cluster

import (
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Every node keeps all lifecycle rules in memory.
const (
	maxOwnerLifecycleBytes   = 4 << 20
	maxClusterLifecycleBytes = 64 << 20
)

func sumRuleBytes(bucket *clusterpb.Bucket) (size int) {
	for _, rule := range bucket.GetLifecycleRules() {
		size += rule.SizeVT()
	}
	return size
}

// checkLifecycleBytes always accepts a configuration that is no larger than the bucket's current one.
func checkLifecycleBytes(m *Map, request *clusterpb.Bucket) error {
	existing := m.buckets[request.Id]
	growth := sumRuleBytes(request) - sumRuleBytes(existing)
	if existing == nil || growth <= 0 {
		return nil
	}
	ownerBytes, clusterBytes := growth, growth
	for _, bucket := range m.buckets {
		size := sumRuleBytes(bucket)
		if clusterBytes += size; bucket.OwnerId == existing.OwnerId {
			ownerBytes += size
		}
	}
	switch {
	case ownerBytes > maxOwnerLifecycleBytes:
		return rpc.Errorf(rpc.Invalid, "the lifecycle rules of the owner's buckets would have %d bytes, and the limit is %d", ownerBytes, maxOwnerLifecycleBytes)
	case clusterBytes > maxClusterLifecycleBytes:
		return rpc.Errorf(rpc.Invalid, "the cluster's lifecycle rules would have %d bytes, and the limit is %d", clusterBytes, maxClusterLifecycleBytes)
	}
	return nil
}

// omitLifecycleRules returns the rows for a command's outcome, of which retainedOutcomeCount are stored.
func omitLifecycleRules(rows []*clusterpb.Row) []*clusterpb.Row {
	if len(rows) == 0 || len(rows[0].GetBucket().GetLifecycleRules()) == 0 {
		return rows
	}
	row := proto.CloneOf(rows[0])
	row.GetBucket().LifecycleRules = nil
	return []*clusterpb.Row{row}
}
