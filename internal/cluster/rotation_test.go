package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// placeBatches places blobCount blobs in batches of 1 to 32, and adds each node's copies to counts.
func placeBatches(t *testing.T, p *placement, blobCount int, counts map[rpc.NodeID]int) {
	pairs, random := listPairs(p.clusterMap), rand.New(rand.NewPCG(1, uint64(p.writer.Id)))
	for blobCount > 0 {
		ids, err := p.chooseNodes(PlacementRequest{Size: 4096, CopiesPerSite: 1}, isNeverSuspect)
		require.NoError(t, err)
		require.True(t, len(ids) == 2 && pairs[[2]uint32{uint32(ids[0]), uint32(ids[1])}], "%v is not a copyset", ids)
		batchSize := min(blobCount, 1+random.IntN(32))
		p.recordSmallBlobs(ids, batchSize-1)
		counts[ids[0]] += batchSize
		counts[ids[1]] += batchSize
		blobCount -= batchSize
	}
}

func TestBatchesSpreadEvenlyOverBothSites(t *testing.T) {
	const blobCount, nodesPerSite = 200_000, 150
	clusterMap, nodes := buildStorageCluster(t, nodesPerSite)
	for _, gatewayCount := range []int{1, 8} {
		counts := map[rpc.NodeID]int{}
		for index := range gatewayCount {
			gateway := &clusterpb.Node{Id: uint32(index + 1), Site: clusterMap.GetDataSites()[index%2]}
			placeBatches(t, buildPlacement(nil, clusterMap, nodes, gateway), blobCount/gatewayCount, counts)
		}
		var sorted []int
		for id := range nodes {
			sorted = append(sorted, counts[id])
		}
		slices.Sort(sorted)
		t.Logf("%d gateways: min %d, max %d, mean %d", gatewayCount, sorted[0], sorted[len(sorted)-1], blobCount/nodesPerSite)
		require.InEpsilon(t, blobCount/nodesPerSite, sorted[0], 0.15)
		require.InEpsilon(t, blobCount/nodesPerSite, sorted[len(sorted)-1], 0.15)
	}
}

func TestBatchesFollowWeightsAndDoNotFloodAReturningNode(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 3)
	normal, empty, returning := rpc.ComputeNodeID("west-storage-0"), rpc.ComputeNodeID("west-storage-1"), rpc.ComputeNodeID("west-storage-2")
	nodes[empty], nodes[returning] = buildLiveness(3<<30), liveness{status: buildLiveness(1 << 30).status}
	before, counts := buildPlacement(nil, clusterMap, nodes, eastGateway), map[rpc.NodeID]int{}
	placeBatches(t, before, 40_000, counts)
	require.InEpsilon(t, 10_000, counts[normal], 0.02)
	require.InEpsilon(t, 30_000, counts[empty], 0.01)

	nodes[returning] = buildLiveness(1 << 30)
	placeBatches(t, buildPlacement(before, clusterMap, nodes, eastGateway), 5_000, counts)
	require.InDelta(t, 1_000, counts[returning], 2*maxRotationLag)
}

func TestLargeBlobsSpreadByTheirBytes(t *testing.T) {
	const maxSize = 256 << 20
	clusterMap, nodes := buildStorageCluster(t, 3)
	p, random, sizes := buildPlacement(nil, clusterMap, nodes, eastGateway), rand.New(rand.NewPCG(1, 2)), map[rpc.NodeID]int64{}
	var totalSize int64
	for range 200 {
		size := maxSize >> random.IntN(6)
		ids, err := p.chooseNodes(PlacementRequest{Size: int64(size), CopiesPerSite: 1}, isNeverSuspect)
		require.NoError(t, err)
		for _, id := range ids {
			sizes[id] += int64(size)
		}
		totalSize += int64(size)
	}
	for id := range nodes {
		require.InDelta(t, totalSize/3, sizes[id], 2*maxSize)
	}
}

// Each node places the second copy of its own tasks' outputs, and knows nothing of the others' choices.
func TestSecondCopiesDoNotFollowThePartnerCount(t *testing.T) {
	const blobsPerNode = 200
	clusterMap, nodes := buildStorageCluster(t, 150)
	counts := map[rpc.NodeID]int{}
	for id := range nodes {
		p := buildPlacement(nil, clusterMap, nodes, clusterMap.GetNode(id))
		for range blobsPerNode {
			ids, err := p.chooseNodes(PlacementRequest{Size: 4096, CopiesPerSite: 1, Chosen: []rpc.NodeID{id}}, isNeverSuspect)
			require.NoError(t, err)
			counts[ids[0]]++
		}
	}
	for id := range nodes {
		require.InEpsilon(t, blobsPerNode, counts[id], 0.3)
	}
}

func TestEverySecondBlobSpreadsOverAllNodes(t *testing.T) {
	clusterMap, nodes := buildStorageCluster(t, 4)
	p, counts := buildPlacement(nil, clusterMap, nodes, eastGateway), map[rpc.NodeID]int{}
	for index := range 8000 {
		ids, err := p.chooseNodes(PlacementRequest{Size: 4096, CopiesPerSite: 1}, isNeverSuspect)
		require.NoError(t, err)
		for _, id := range ids {
			counts[id] += index % 2
		}
	}
	for id := range nodes {
		require.InEpsilon(t, 1000, counts[id], 0.2)
	}
}
