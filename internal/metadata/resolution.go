package metadata

// A resolution decides a staged write by probing its copies. Any replica may run one at any time: each verdict
// rests on a fact that stays true, and the first in the log counts. test/model/parallel_commit.pml is the model.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// suspectProbeTimeout replaces probeTimeout for a node that the transport suspects. It leaves time for a relay's answer.
	suspectProbeTimeout = 300 * time.Millisecond
	// probeTimeout and replacementTimeout bound the waits for a storage node.
	probeTimeout       = 750 * time.Millisecond
	replacementTimeout = 1500 * time.Millisecond
	// maxSpareAttempts bounds the nodes that one resolution asks for a spare copy.
	maxSpareAttempts = 3
)

// resolutionStep is what the answers of a staged write's nodes call for.
type resolutionStep uint8

const (
	stepRetry resolutionStep = iota
	stepAbort
	stepFinalize
	// stepReplace makes new copies from the durable ones before it finalizes.
	stepReplace
)

// planResolution aborts only a write that was never confirmed, or that has lost every copy.
func planResolution(presences []blobpb.Presence) resolutionStep {
	hasAny := func(presence blobpb.Presence) bool { return slices.Contains(presences, presence) }
	switch hasDurable, hasUnknown := hasAny(blobpb.Presence_PRESENCE_DURABLE), hasAny(blobpb.Presence_PRESENCE_UNKNOWN); {
	case hasAny(blobpb.Presence_PRESENCE_REFUSED), !hasDurable && !hasUnknown:
		return stepAbort
	case !hasDurable:
		return stepRetry
	case hasUnknown || hasAny(blobpb.Presence_PRESENCE_MISSING):
		return stepReplace
	default:
		return stepFinalize
	}
}

func (r *resolver) runResolution(ctx context.Context, write *shard.Pending) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	durable := &blobpb.Blob{Id: write.Blob.Id, Size: write.Blob.Size, Checksum: write.Blob.Checksum}
	verdict, err := r.chooseVerdict(ctx, write, durable)
	if err == nil {
		resolution := &metadatapb.Resolution{Writer: write.ID.Writer, Sequence: write.ID.Sequence, Verdict: verdict, Probed: write.Blob.Copies}
		command := &metadatapb.Command{Version: shard.FormatVersion, UnixMs: time.Now().UnixMilli(), Resolutions: []*metadatapb.Resolution{resolution}}
		_, err = r.local.proposeCommand(ctx, command, consensus.Majority)
	}
	if err == nil && verdict == metadatapb.Verdict_VERDICT_FINALIZE {
		err = r.removeSpareCopies(ctx, write, durable)
	}
	r.server.logger.Debug("resolution of a staged write ended", "shard", r.shardID, "key", write.Key, "verdict", verdict, "error", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.running, write.ID)
}

// chooseVerdict handles an undecided write, or an unverified one. After an error the write stays as it is.
// It adds the copies that it finds or makes to durable.
func (r *resolver) chooseVerdict(ctx context.Context, write *shard.Pending, durable *blobpb.Blob) (metadatapb.Verdict, error) {
	presences := r.probeCopies(ctx, write)
	for position, probed := range write.Blob.Copies {
		if presences[position] == blobpb.Presence_PRESENCE_DURABLE {
			durable.Copies = append(durable.Copies, probed)
		}
	}
	step := planResolution(presences)
	switch {
	case step == stepFinalize:
		return metadatapb.Verdict_VERDICT_FINALIZE, nil
	case step == stepAbort && write.Finalized:
		// The version has been overwritten and collected, or is beyond repair.
		return metadatapb.Verdict_VERDICT_END_REPAIR, nil
	case step == stepAbort && write.Restored:
		return 0, errors.New("the check after the restore searches for moved copies")
	case step == stepAbort:
		return metadatapb.Verdict_VERDICT_ABORT, nil
	case step == stepRetry:
		return 0, errors.New("no node that answers has a copy")
	}
	err := r.replaceCopies(ctx, write, presences, durable)
	switch isChanged := errors.Is(err, ErrBlobChanged); {
	case err == nil:
		return metadatapb.Verdict_VERDICT_FINALIZE, nil
	case isChanged && write.Executed:
		// The version has been overwritten, or repair has replaced the copy.
		return metadatapb.Verdict_VERDICT_END_REPAIR, nil
	case !isChanged && !write.Finalized && r.isBlocking(write.ID):
		// The write may have been confirmed, so only this lets the blocked request proceed.
		// It ends a confirmed version, so it must not depend on one node.
		return metadatapb.Verdict_VERDICT_FINALIZE_UNVERIFIED, r.ensureTwoCopies(ctx, write, durable)
	}
	return 0, err
}

// ensureTwoCopies adds a spare copy in the site of a single durable one.
func (r *resolver) ensureTwoCopies(ctx context.Context, write *shard.Pending, durable *blobpb.Blob) error {
	if len(durable.Copies) > 1 {
		return nil
	}
	member := r.server.member
	site := member.GetMap().GetNode(rpc.NodeID(durable.Copies[0].Node)).GetSite()
	candidates := slices.DeleteFunc(slices.Clone(member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)), func(node *clusterpb.Node) bool {
		return node.Site != site || node.State != clusterpb.NodeState_NODE_STATE_ACTIVE || !member.IsStoreLive(rpc.NodeID(node.Id)) ||
			slices.ContainsFunc(write.Blob.Copies, func(named *blobpb.Copy) bool { return named.Node == node.Id })
	})
	err := errors.New("no live node can take a second copy")
	for _, index := range rand.Perm(len(candidates))[:min(len(candidates), maxSpareAttempts)] {
		err = r.replaceCopy(ctx, durable, &metadatapb.ChangeCopy{Blob: write.Blob, AddNode: candidates[index].Id})
		if err == nil || errors.Is(err, ErrBlobChanged) {
			break
		}
	}
	return err
}

// removeSpareCopies follows the verification of durable, a full set. A spare that it leaves only takes space.
// It reads the record again, because another replica may have added a spare since this resolution began.
func (r *resolver) removeSpareCopies(ctx context.Context, write *shard.Pending, durable *blobpb.Blob) error {
	clusterMap := r.server.member.GetMap()
	copiesPerSite, keptCounts := clusterMap.CountCopiesPerSite(write.BucketID), map[string]int{}
	getSite := func(stored *blobpb.Copy) string { return clusterMap.GetNode(rpc.NodeID(stored.Node)).GetSite() }
	kept := &blobpb.Blob{Id: durable.Id, Size: durable.Size, Checksum: durable.Checksum}
	surplusCount := len(durable.Copies) - len(clusterMap.GetDataSites())*copiesPerSite
	if surplusCount < 0 {
		return nil
	}
	for _, stored := range durable.Copies {
		if keptCounts[getSite(stored)] >= copiesPerSite && surplusCount > 0 {
			surplusCount--
			continue
		}
		keptCounts[getSite(stored)]++
		kept.Copies = append(kept.Copies, stored)
	}
	record, err := r.server.records.GetCopyRecord(ctx, kept.Copies[0])
	for _, stored := range record.GetBlob().GetCopies() {
		isKept := slices.ContainsFunc(kept.Copies, func(other *blobpb.Copy) bool { return other.Node == stored.Node })
		if err != nil || isKept || keptCounts[getSite(stored)] < copiesPerSite {
			continue
		}
		// The shard removes the spare only while the record has all of kept.
		ticket := r.server.records.OpenTicket(r.shardID)
		err = r.commitChange(ctx, ticket, &metadatapb.ChangeCopy{Blob: kept, Remove: stored})
		ticket.Close()
	}
	return err
}

// probeCopies also asks through the replicas of the third site, so that a cut between the data sites hides no node.
func (r *resolver) probeCopies(ctx context.Context, write *shard.Pending) []blobpb.Presence {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	clusterMap := r.server.member.GetMap()
	presences := make([]blobpb.Presence, len(write.Blob.Copies))
	var probes sync.WaitGroup
	for position, probed := range write.Blob.Copies {
		node := clusterMap.GetNode(rpc.NodeID(probed.Node))
		relays := slices.DeleteFunc(slices.Clone(clusterMap.GetReplicas(cluster.GetShardGroup(r.shardID))), func(relay rpc.NodeID) bool {
			site := clusterMap.GetNode(relay).GetSite()
			return site == node.GetSite() || site == r.server.member.GetTransport().Self().Site
		})
		probes.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(suspectProbeTimeout, func() {
				if r.isOnSuspectNode(probed) {
					cancel()
				}
			}).Stop()
			presence := r.server.blobs.ProbeCopy(ctx, probed, write.Incarnations[position], relays)
			isRemoved := node != nil && (node.State == clusterpb.NodeState_NODE_STATE_REMOVED || !slices.Contains(clusterMap.GetDataSites(), node.Site))
			// A refusal no longer matters once the write is finalized. After a restore, it may be that of a moved copy.
			isVoidRefusal := presence == blobpb.Presence_PRESENCE_REFUSED && (write.Finalized || write.Restored)
			if presence == blobpb.Presence_PRESENCE_UNKNOWN && isRemoved || isVoidRefusal {
				presence = blobpb.Presence_PRESENCE_MISSING
			}
			presences[position] = presence
		})
	}
	probes.Wait()
	return presences
}

// replaceCopies completes write's durable copies to a full set, and removes the others from its record.
func (r *resolver) replaceCopies(ctx context.Context, write *shard.Pending, presences []blobpb.Presence, durable *blobpb.Blob) error {
	clusterMap := r.server.member.GetMap()
	request := cluster.PlacementRequest{Size: write.Blob.Size, CopiesPerSite: clusterMap.CountCopiesPerSite(write.BucketID)}
	var missing []*blobpb.Copy
	for position, probed := range write.Blob.Copies {
		if presences[position] == blobpb.Presence_PRESENCE_DURABLE {
			request.Chosen = append(request.Chosen, rpc.NodeID(probed.Node))
			continue
		}
		if missing = append(missing, probed); presences[position] == blobpb.Presence_PRESENCE_UNKNOWN {
			request.Exclude = append(request.Exclude, rpc.NodeID(probed.Node))
		}
	}
	nodes, err := r.server.member.ChooseNodes(request)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		change := &metadatapb.ChangeCopy{Blob: write.Blob, AddNode: uint32(node)}
		// A node replaces its own copy, or else one of its site.
		position := slices.IndexFunc(missing, func(other *blobpb.Copy) bool { return other.Node == uint32(node) })
		if position < 0 {
			position = slices.IndexFunc(missing, func(other *blobpb.Copy) bool {
				return clusterMap.GetNode(rpc.NodeID(other.Node)).GetSite() == clusterMap.GetNode(node).GetSite()
			})
		}
		if position = max(position, 0); len(missing) > 0 {
			change.Remove = missing[position]
			missing = slices.Delete(missing, position, position+1)
		}
		err = cmp.Or(err, r.replaceCopy(ctx, durable, change))
	}
	return err
}

// replaceCopy makes a copy from durable, links it, and adds it to durable.
func (r *resolver) replaceCopy(ctx context.Context, durable *blobpb.Blob, change *metadatapb.ChangeCopy) error {
	ticket := r.server.records.OpenTicket(r.shardID)
	defer ticket.Close()
	replicationCtx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	if err := r.server.blobs.Replicate(replicationCtx, rpc.NodeID(change.AddNode), ticket.ID, durable); err != nil {
		return err
	}
	err := r.commitChange(ctx, ticket, change)
	if err == nil {
		durable.Copies = append(durable.Copies, &blobpb.Copy{Node: change.AddNode, Id: ticket.ID})
	}
	return err
}

func (r *resolver) commitChange(ctx context.Context, ticket *Ticket, change *metadatapb.ChangeCopy) error {
	_, err := r.server.records.applyMutation(ctx, ticket, &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeCopy{ChangeCopy: change}}, directMajority)
	return err
}
