package topology

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// holderCheckTimeout bounds the comparison of the survivor's storage nodes with the records.
const holderCheckTimeout = 15 * time.Second

var errNoCopyInSite = errors.New("a blob has no confirmed copy in the site")

// describeIncompleteHolders returns a line for each storage node of survivingSite that does not confirm the site's only copy of some blob.
func (a *Administrator) describeIncompleteHolders(ctx context.Context, v View, survivingSite, removedSite string) []string {
	ctx, cancel := context.WithTimeout(ctx, holderCheckTimeout)
	defer cancel()
	generationSum := v.sumShardGenerations()
	// The other nodes have compared their disks with the records, and lack no copy.
	suspects := listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
		status := a.member.GetNodeStatus(rpc.NodeID(node.Id))
		return node.Site == survivingSite &&
			(isRemoved(node) || !a.member.IsStoreLive(rpc.NodeID(node.Id)) || isReconciling(status, generationSum) || status.GetPendingRepairCount() > 0)
	})
	lines := make([]string, len(suspects))
	var checks sync.WaitGroup
	for index, node := range suspects {
		checks.Go(func() {
			scans, ctx := errgroup.WithContext(ctx)
			for shardID := range v.GetShardCount() {
				scans.Go(func() error { return a.checkHolder(ctx, v, shardID, node, suspects) })
			}
			const consequence = "in site %q only, and are lost unless its storage nodes return with their disks"
			if err := scans.Wait(); errors.Is(err, errNoCopyInSite) {
				lines[index] = fmt.Sprintf("node %q is down or lacks copies, so some objects exist "+consequence, v.GetName(node), removedSite)
			} else if err != nil {
				lines[index] = fmt.Sprintf("the copies of node %q could not be checked (%v), so some objects may exist "+consequence, v.GetName(node), err, removedSite)
			}
		})
	}
	checks.Wait()
	return slices.DeleteFunc(lines, func(line string) bool { return line == "" })
}

// checkHolder returns errNoCopyInSite if node does not confirm its copy of a blob whose holders in its site are all among suspects.
func (a *Administrator) checkHolder(ctx context.Context, v View, shardID uint32, node rpc.NodeID, suspects []rpc.NodeID) error {
	isOnCompleteNode := func(stored *blobpb.Copy) bool {
		return v.GetNode(rpc.NodeID(stored.Node)).GetSite() == v.GetNode(node).Site && !slices.Contains(suspects, rpc.NodeID(stored.Node))
	}
	for after := (*blobpb.WriteID)(nil); ; {
		records, err := a.listSurvivingCopies(ctx, v, shardID, node, after)
		if err != nil || len(records) == 0 {
			return err
		}
		var ids []*blobpb.WriteID
		for _, record := range records {
			if after = record.Copy.Id; !slices.ContainsFunc(record.Blob.Copies, isOnCompleteNode) {
				ids = append(ids, record.Copy.Id)
			}
		}
		if len(ids) == 0 {
			continue
		}
		if isRemoved(v.GetNode(node)) || a.member.GetNodeStatus(node).GetStoreProblem() != "" {
			return errNoCopyInSite
		}
		results, err := a.objects.Blobs.CheckCopies(ctx, node, ids, false)
		if err != nil && a.member.IsStoreLive(node) {
			return err
		}
		if err != nil || errors.Join(results...) != nil {
			return errNoCopyInSite
		}
	}
}

// listSurvivingCopies returns a page of the copies on node. In a shard without a quorum, it reads the replica that has applied the most.
func (a *Administrator) listSurvivingCopies(ctx context.Context, v View, shardID uint32, node rpc.NodeID, after *blobpb.WriteID) ([]*metadatapb.BlobRecord, error) {
	group := cluster.GetShardGroup(shardID)
	if v.FindLeader(group) != nil || v.findFollower(group) != nil {
		return a.objects.Metadata.ListCopies(ctx, shardID, node, after, sampledCopyCount)
	}
	var source Replica
	for _, replica := range v.ListReplicas(group) {
		if !replica.Recovering && replica.Failure == "" && replica.AppliedIndex > source.GetAppliedIndex() {
			source = replica
		}
	}
	if source.ReplicaReport == nil {
		return nil, fmt.Errorf("%s has no readable replica", FormatGroup(group))
	}
	return a.objects.Metadata.ListCopiesOnReplica(ctx, source.Node, source.AppliedIndex, shardID, node, after, sampledCopyCount)
}
