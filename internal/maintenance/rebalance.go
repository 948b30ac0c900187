package maintenance

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A node receives copies while it stores less than receiverFillRatio of its share.
	receiverFillRatio = 0.8
	// rebalanceRate bounds the bytes per second that one node sends or receives for rebalancing.
	rebalanceRate = 32 << 20
	// rebalancePageSize is the number of its records that a node considers in one round.
	rebalancePageSize = 4096
)

// nodeSpace is the space of an active, live and repaired storage node.
type nodeSpace struct {
	id                         rpc.NodeID
	storedBytes, capacityBytes float64
}

// planRebalance returns the nodes of the site to which self should move copies, and how many bytes in this round.
// Every node above its share gives in proportion to its excess, so together they stay within roundBytes for each
// receiver, and within a quarter of the deficit, which leaves room for heartbeats that lag.
func planRebalance(self rpc.NodeID, site []nodeSpace, thresholdBytes, roundBytes float64) (receivers []rpc.NodeID, byteCount float64) {
	var storedBytes, capacityBytes float64
	for _, node := range site {
		storedBytes, capacityBytes = storedBytes+node.storedBytes, capacityBytes+node.capacityBytes
	}
	var ownExcess, totalExcess, demand float64
	for _, node := range site {
		share := storedBytes * node.capacityBytes / capacityBytes
		excess := node.storedBytes - share
		if excess > 0 {
			totalExcess += excess
			if node.id == self {
				ownExcess = excess
			}
		} else if node.storedBytes < receiverFillRatio*share && -excess >= thresholdBytes {
			receivers, demand = append(receivers, node.id), demand+min(-excess/4, roundBytes)
		}
	}
	if ownExcess == 0 || len(receivers) == 0 {
		return nil, 0
	}
	return receivers, min(demand*ownExcess/totalExcess, roundBytes)
}

// reducesImbalance reports whether receiver is no fuller than sender after size bytes have moved.
// Otherwise a blob that is large against the nodes' contents would move from node to node forever.
func reducesImbalance(site []nodeSpace, sender, receiver rpc.NodeID, size float64) bool {
	computeFill := func(id rpc.NodeID, addedBytes float64) float64 {
		node := site[slices.IndexFunc(site, func(node nodeSpace) bool { return node.id == id })]
		return (node.storedBytes + addedBytes) / node.capacityBytes
	}
	return computeFill(receiver, size) <= computeFill(sender, -size)
}

// listSiteSpace returns the nodes of this node's site that can take part in rebalancing.
func (w *storageWorker) listSiteSpace() (site []nodeSpace) {
	member := w.objects.Member
	clusterMap := member.GetMap()
	ownSite := clusterMap.GetNode(w.self).GetSite()
	if !slices.Contains(clusterMap.GetDataSites(), ownSite) {
		return nil
	}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		id := rpc.NodeID(node.Id)
		status := member.GetNodeStatus(id)
		if node.Site != ownSite || node.State != clusterpb.NodeState_NODE_STATE_ACTIVE || node.IsInMaintenance() {
			continue
		}
		if member.IsStoreLive(id) && status.GetCapacityBytes() > 0 && !status.Reconciling && status.PendingRepairCount == 0 {
			space := nodeSpace{id, float64(status.StoredBytes), float64(status.CapacityBytes)}
			if id == w.self {
				space.storedBytes = float64(w.store.GetStoredBytes())
			}
			site = append(site, space)
		}
	}
	return site
}

// canConfirmMoves reports whether every data site has a live metadata node. Otherwise a move's copy would stay as an orphan.
func (s *Service) canConfirmMoves() bool {
	member := s.objects.Member
	clusterMap := member.GetMap()
	isSiteLive := map[string]bool{}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		isSiteLive[node.Site] = isSiteLive[node.Site] || member.IsLive(rpc.NodeID(node.Id))
	}
	return !slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool { return !isSiteLive[site] })
}

// rebalanceCopies is one round. It moves only copies that keep their blob on a pair of partners.
func (w *storageWorker) rebalanceCopies(ctx context.Context) error {
	roundBytes := rebalanceRate * w.scaleInterval(rebalanceInterval)().Seconds()
	site := w.listSiteSpace()
	receivers, byteCount := planRebalance(w.self, site, float64(w.config.RebalanceThreshold), roundBytes)
	if len(receivers) == 0 || !w.canConfirmMoves() {
		return nil
	}
	// The size of the last copy may exceed the round's budget, and later rounds pay for it.
	if w.rebalanceDebt -= byteCount; w.rebalanceDebt >= 0 {
		return nil
	}
	defer func() { w.rebalanceDebt = max(w.rebalanceDebt, 0) }()
	cursor := w.rebalanceCursor
	listContext, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	records, err := w.objects.Metadata.ListCopies(listContext, cursor.GetShard(), w.self, cursor, rebalancePageSize)
	if err != nil {
		return err
	}
	isLastPage := len(records) == 0 || w.objects.Metadata.IsLastCopy(listContext, w.self, records[len(records)-1].Copy.Id)
	pool := newTransferPool(&pacer{}, fixRate(rebalanceRate))
	for _, record := range records {
		if w.rebalanceDebt >= 0 || err != nil {
			return cmp.Or(err, pool.waitForTransfers())
		}
		w.rebalanceCursor = record.Copy.Id
		if receiver, found := w.chooseReceiver(receivers, record.Blob.Copies); found && reducesImbalance(site, w.self, receiver, float64(record.Blob.Size)) {
			w.rebalanceDebt += float64(max(record.Blob.Size, minCopyCost))
			err = pool.startTransfer(ctx, record.Blob.Size, func(ctx context.Context) error {
				if !w.canConfirmMoves() {
					return nil
				}
				_, err := CopyToNode(ctx, w.objects, record.Blob, NewCopy{Node: receiver, Replaced: record.Copy})
				return ignoreChangedBlob(err)
			})
		}
	}
	if isLastPage {
		w.rebalanceCursor = &blobpb.WriteID{Shard: (cursor.GetShard() + 1) % w.objects.Metadata.GetShardCount()}
	}
	return cmp.Or(err, pool.waitForTransfers())
}

func (w *storageWorker) chooseReceiver(receivers []rpc.NodeID, copies []*blobpb.Copy) (rpc.NodeID, bool) {
	holders, clusterMap := listNodes(copies), w.objects.Member.GetMap()
	for offset, first := 0, rand.IntN(len(receivers)); offset < len(receivers); offset++ {
		receiver := receivers[(first+offset)%len(receivers)]
		isPartner := func(holder rpc.NodeID) bool {
			return holder != w.self && w.objects.Member.ArePartners(holder, receiver)
		}
		others := slices.DeleteFunc(slices.Clone(holders), func(holder rpc.NodeID) bool { return holder == w.self })
		keepsSeparation := clusterMap.FindLeastSeparation(clusterMap.GetNode(receiver), others) >=
			clusterMap.FindLeastSeparation(clusterMap.GetNode(w.self), others)
		if !slices.Contains(holders, receiver) && keepsSeparation && slices.ContainsFunc(holders, isPartner) {
			return receiver, true
		}
	}
	return 0, false
}
