package metadata

// A resolution decides a staged write by probing its copies. Any replica may run one at any time: each decision
// rests on a fact that stays true, and the first in the log counts. test/model/parallel_commit.pml is the model.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// suspectProbeTimeout replaces probeTimeout for a node that the transport suspects. It leaves time for a relay's answer.
	suspectProbeTimeout = 300 * time.Millisecond
	// probeTimeout and replacementTimeout bound the waits for a storage node.
	probeTimeout       = 750 * time.Millisecond
	replacementTimeout = 1500 * time.Millisecond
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

func isIntact(presence blobpb.Presence) bool {
	return presence == blobpb.Presence_PRESENCE_DURABLE || presence == blobpb.Presence_PRESENCE_ATTESTED ||
		presence == blobpb.Presence_PRESENCE_UNATTESTED
}

// planResolution aborts only a write that was never confirmed, or that has lost every copy.
func planResolution(presences []blobpb.Presence) resolutionStep {
	hasAny := func(presence blobpb.Presence) bool { return slices.Contains(presences, presence) }
	switch {
	case !slices.ContainsFunc(presences, func(presence blobpb.Presence) bool { return !isIntact(presence) }):
		return stepFinalize
	case hasAny(blobpb.Presence_PRESENCE_REFUSED), hasAny(blobpb.Presence_PRESENCE_UNATTESTED):
		return stepAbort
	case slices.ContainsFunc(presences, isIntact):
		return stepReplace
	case hasAny(blobpb.Presence_PRESENCE_UNKNOWN):
		return stepRetry
	}
	return stepAbort
}

func (r *resolver) runResolution(ctx context.Context, write *shard.Pending) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	decision, err := r.chooseDecision(ctx, write)
	if err == nil {
		resolution := &metadatapb.Resolution{Writer: write.ID.Writer, Sequence: write.ID.Sequence, Decision: decision, Probed: write.Blob.Copies}
		command := &metadatapb.Command{Version: format.GetActive(), UnixMs: wallclock.Now().UnixMilli(), Resolutions: []*metadatapb.Resolution{resolution}}
		_, err = r.local.proposeCommand(ctx, command, consensus.Majority)
	}
	r.server.logger.Debug("resolution of a staged write ended", "shard", r.shardID, "key", write.Key, "decision", decision, "error", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.running, write.ID)
}

// chooseDecision handles an undecided write, or an unverified one. After an error the write stays as it is.
func (r *resolver) chooseDecision(ctx context.Context, write *shard.Pending) (metadatapb.Decision, error) {
	durable := &blobpb.Blob{Id: write.Blob.Id, Size: write.Blob.Size, Checksum: write.Blob.Checksum}
	presences := r.probeCopies(ctx, write)
	for position, probed := range write.Blob.Copies {
		if isIntact(presences[position]) {
			durable.Copies = append(durable.Copies, probed)
		}
	}
	step := planResolution(presences)
	switch {
	case step == stepFinalize:
		return metadatapb.Decision_DECISION_FINALIZE, nil
	case step == stepAbort && write.Finalized:
		// The version has been overwritten and collected, or is beyond repair.
		return metadatapb.Decision_DECISION_END_REPAIR, nil
	case step == stepAbort && write.Restored:
		return 0, errors.New("the check after the restore searches for moved copies")
	case step == stepAbort:
		return metadatapb.Decision_DECISION_ABORT, nil
	case step == stepRetry:
		return 0, errors.New("no node that answers has a copy")
	}
	err := r.replaceCopies(ctx, write, presences, durable)
	switch isChanged := errors.Is(err, ErrBlobChanged); {
	case err == nil:
		return metadatapb.Decision_DECISION_FINALIZE, nil
	case isChanged && write.Executed:
		// The version has been overwritten, or repair has replaced the copy.
		return metadatapb.Decision_DECISION_END_REPAIR, nil
	case !isChanged && !write.Finalized && slices.Contains(presences, blobpb.Presence_PRESENCE_ATTESTED):
		// Both sites have had the bytes, so the version is as safe as one that was confirmed before the fault.
		return metadatapb.Decision_DECISION_FINALIZE_UNVERIFIED, nil
	}
	return 0, err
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
			switch isRefusalVoid := write.Finalized || write.Restored; {
			case presence == blobpb.Presence_PRESENCE_UNKNOWN && isRemoved,
				presence == blobpb.Presence_PRESENCE_REFUSED && isRefusalVoid:
				presence = blobpb.Presence_PRESENCE_MISSING
			case presence == blobpb.Presence_PRESENCE_UNATTESTED && isRefusalVoid:
				presence = blobpb.Presence_PRESENCE_DURABLE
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
		if isIntact(presences[position]) {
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

// replaceCopy makes a copy from durable, and links it.
func (r *resolver) replaceCopy(ctx context.Context, durable *blobpb.Blob, change *metadatapb.ChangeCopy) error {
	ticket := r.server.records.OpenTicket(r.shardID)
	defer ticket.Close()
	replicationCtx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	if err := r.server.blobs.Replicate(replicationCtx, rpc.NodeID(change.AddNode), ticket.ID, durable); err != nil {
		return err
	}
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeCopy{ChangeCopy: change}}
	_, err := r.server.records.applyMutation(ctx, ticket, mutation, directMajority)
	return err
}
