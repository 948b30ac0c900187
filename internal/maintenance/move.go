package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// errNoSpaceForExtraCopy is no failure: the blob keeps one copy until the lone site has space.
var errNoSpaceForExtraCopy = rpc.Errorf(rpc.NoSpace, "the storage nodes are at least %d%% full",
	cluster.ExtraCopyFillPercent)

func countRequiredCopies(clusterMap *cluster.Map, record *metadatapb.BlobRecord) int {
	copies := record.Blob.GetCopies()
	count := clusterMap.CountCopiesOfBlob(record.BucketId, listNodes(copies))
	if cluster.IsStagedFile(record.BucketId, record.Key) && !clusterMap.HasLoneSite() {
		// It has the copies of the bucket that it will be published in. With fewer, its task would run again.
		return max(count, min(len(copies)/len(clusterMap.GetDataSites()), cluster.MaxCopiesPerSite))
	}
	return count
}

// convergeBlob executes steps until the blob has its placement. A blob that changes meanwhile is left to the next scan.
// A site that cannot take a copy does not keep the other from getting its own.
// With keepsSurplus, it ends before the first step that adds no copy.
func (w *shardWorker) convergeBlob(ctx context.Context, t topology, copiesPerSite int, record *metadatapb.BlobRecord, keepsSurplus bool) error {
	stored := record.Blob
	var failedSites []string
	var failure error
	for {
		next := planStep(t, copiesPerSite, stored.Copies, failedSites...)
		if next.isEmpty() || keepsSurplus && next.addSite == "" {
			return failure
		}
		var added *blobpb.Copy
		var err error
		if next.addSite == "" {
			err = w.removeSurplusCopy(ctx, t, copiesPerSite, record, next)
		} else {
			added, err = w.addCopyInSite(ctx, t, copiesPerSite, record, next, w.announceEpoch)
		}
		if err != nil {
			failure = ignoreChangedBlob(fmt.Errorf("key %q of bucket %d: %w", record.Key, record.BucketId, err))
			if code := rpc.GetCode(err); next.addSite == "" || code != rpc.NoSpace && code != rpc.SiteUnreachable {
				return failure
			}
			failedSites = append(failedSites, next.addSite)
			continue
		}
		stored.Copies = applyStep(stored.Copies, next.remove, added)
		if added != nil && (t.getHolder(added).site != next.addSite || t.getHolder(added).leaving) {
			return failure // The node joined or returned after t was read.
		}
	}
}

func listNodes(copies []*blobpb.Copy) []rpc.NodeID {
	nodes := make([]rpc.NodeID, len(copies))
	for index, stored := range copies {
		nodes[index] = rpc.NodeID(stored.Node)
	}
	return nodes
}

// addCopyInSite chooses among the partners of the kept copies' nodes, so a lost node's copies spread over many.
// prepareTarget, unless nil, precedes the copy to the chosen node.
func (s *Service) addCopyInSite(
	ctx context.Context, t topology, copiesPerSite int, record *metadatapb.BlobRecord, next step,
	prepareTarget func(context.Context, rpc.NodeID) error,
) (added *blobpb.Copy, err error) {
	member, stored := s.objects.Member, record.Blob
	isExtraCopy := member.GetMap().IsExtraCopy(record.BucketId, len(next.kept))
	defer func() {
		if isExtraCopy && rpc.GetCode(err) == rpc.NoSpace {
			err = errNoSpaceForExtraCopy
		}
	}()
	nodes, err := member.ChooseNodes(cluster.PlacementRequest{
		Size: stored.Size, CopiesPerSite: copiesPerSite, IsExtraCopy: isExtraCopy,
		Chosen: listNodes(next.kept), Exclude: listNodes(stored.Copies), Site: next.addSite,
		RequiresOwnRack: next.remove != nil && !t.getHolder(next.remove).leaving,
	})
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		return nil, rpc.Errorf(rpc.Stale, "data sites are no longer %v", t.dataSites)
	}
	if prepareTarget != nil {
		if err := prepareTarget(ctx, nodes[0]); err != nil {
			return nil, err
		}
	}
	// Heartbeats lag, so the node checks its space again.
	var minFreeBytes int64
	if isExtraCopy {
		minFreeBytes = cluster.ComputeWriteReserve(member.GetNodeStatus(nodes[0]))
	}
	return CopyToNode(ctx, s.objects, stored, NewCopy{Node: nodes[0], Replaced: next.remove, MinFreeBytes: minFreeBytes})
}

// NewCopy describes a copy that CopyToNode makes.
type NewCopy struct {
	Node rpc.NodeID
	// Sources holds the bytes. If it is nil, the blob's own copies do.
	Sources []*blobpb.Copy
	// Replaced, unless nil, is unlinked together with the link.
	Replaced     *blobpb.Copy
	MinFreeBytes int64
}

// CopiedBytes counts the copies that this process has had made for repairs, moves and the return of a site.
var CopiedBytes = counter.Get("repair_copied_bytes")

// CopyToNode makes a verified copy of stored and links it.
// After an error the new copy is referenced or an orphan, so nothing is cleaned up here.
func CopyToNode(ctx context.Context, objects *object.Service, stored *blobpb.Blob, added NewCopy) (*blobpb.Copy, error) {
	ticket := objects.Metadata.OpenTicket(stored.Id.Shard)
	defer ticket.Close()
	ctx, cancel := WithTransferTimeout(ctx, stored.Size)
	defer cancel()
	source := stored
	if added.Sources != nil {
		source = &blobpb.Blob{Id: stored.Id, Size: stored.Size, Checksum: stored.Checksum, Copies: added.Sources}
	}
	if err := objects.Blobs.ReplicateWithReserve(ctx, added.Node, ticket.ID, source, added.MinFreeBytes); err != nil {
		return nil, err
	}
	CopiedBytes.Add(stored.Size)
	err := objects.Metadata.ReplaceCopy(ctx, ticket, stored, added.Replaced, added.Node)
	return &blobpb.Copy{Node: uint32(added.Node), Id: ticket.ID}, err
}

// removeSurplusCopy unlinks a copy once every byte of the kept ones has been verified.
func (s *Service) removeSurplusCopy(ctx context.Context, t topology, copiesPerSite int, record *metadatapb.BlobRecord, next step) error {
	ctx, cancel := WithTransferTimeout(ctx, record.Blob.Size*int64(len(next.kept)))
	defer cancel()
	for _, kept := range next.kept {
		if !t.getHolder(kept).live {
			return rpc.Errorf(rpc.Unreachable, "node %d is down, so its copy cannot be verified", kept.Node)
		}
		results, err := s.objects.Blobs.CheckCopies(ctx, rpc.NodeID(kept.Node), []*blobpb.WriteID{kept.Id}, true)
		if err != nil {
			return err
		}
		if results[0] != nil {
			reportDamage(s.objects, kept)
			return results[0]
		}
	}
	// The verification can take minutes, and a copy that was surplus under the old map may be required now.
	clusterMap, err := s.objects.RefreshMap(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(clusterMap.GetDataSites(), t.dataSites) || countRequiredCopies(clusterMap, record) != copiesPerSite {
		return rpc.Errorf(rpc.Stale, "placement settings changed by map version %d", clusterMap.GetVersion())
	}
	return s.objects.Metadata.RemoveCopy(ctx, clusterMap.GetPlacementEpoch(), record.Blob, next.remove)
}

func ignoreChangedBlob(err error) error {
	if errors.Is(err, metadata.ErrBlobChanged) {
		return nil
	}
	return err
}
