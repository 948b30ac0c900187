package consensus

// A promoted replica may crash or be cut off before a peer hears of its epoch, and supersedes the others whenever it returns.
// So the other survivors first record durably which node is about to be promoted. They then take no part in Raft
// until a later epoch supersedes them, or that node shows that its suspension has ended without a promotion.
//
// A suspended replica takes no envelope. So one that echoes a peer epoch from after the announcement is that proof.
// The node's removal from the cluster also ends the wait, because a removed node supersedes no replica.

import (
	"context"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// AnnouncePromotionMethod precedes the promotion of another suspended replica, or the installation of a backup there.
var AnnouncePromotionMethod = rpc.NewMethod[consensuspb.PromotionAnnouncement, rpc.Empty]("consensus.announcePromotion", rpc.Control)

func (h *Host) receiveAnnouncement(ctx context.Context, _ rpc.NodeID, request *consensuspb.PromotionAnnouncement) (*rpc.Empty, error) {
	return &rpc.Empty{}, h.runOnLoop(ctx, func(done chan<- error) {
		r := h.loop.replicas[GroupID(request.Group)]
		if r == nil || h.loop.now >= r.suspensionDeadline {
			done <- rpc.Errorf(rpc.NotReady, "node %s has no suspended replica of group %d", h.self.Name, request.Group)
			return
		}
		r.handleReady()
		r.getPeer(rpc.NodeID(request.Node)).epoch++
		if !slices.Contains(r.log.announcedNodes, request.Node) {
			r.log.announcedNodes = append(slices.Clone(r.log.announcedNodes), request.Node)
		}
		h.loop.write(r.log.buildRecord(r.log.getLastIndex()), func(_ uint64, err error) { done <- err })
	})
}

func (r *replica) isAwaitingPromotion() bool { return len(r.log.announcedNodes) > 0 }

func (r *replica) tickAnnouncements() {
	for _, id := range r.log.announcedNodes {
		if r.isNodeRemoved(rpc.NodeID(id)) {
			r.group.logger.Info("the node of an announced promotion has been removed", "peer", id)
			r.deleteAnnouncement(id)
		} else {
			r.getPeer(rpc.NodeID(id)).getEnvelope().Probe = true
		}
	}
}

func (r *replica) isNodeRemoved(id rpc.NodeID) bool {
	node, _ := r.group.host.config.Transport.GetPeer(id)
	return node.IsRemoved
}

func (r *replica) deleteAnnouncement(id uint32) {
	r.log.announcedNodes = slices.DeleteFunc(slices.Clone(r.log.announcedNodes), func(other uint32) bool { return other == id })
	r.write(r.log.buildRecord(r.log.getLastIndex()), nil)
}

// withdrawAnnouncement takes an envelope of this replica's recovery epoch.
func (r *replica) withdrawAnnouncement(sender *peer, envelope *consensuspb.Envelope) {
	if slices.Contains(r.log.announcedNodes, uint32(sender.id)) && envelope.EchoedEpoch == sender.epoch {
		r.group.logger.Info("an announced promotion has not taken place", "peer", sender.id)
		r.deleteAnnouncement(uint32(sender.id))
	}
}

func (r *replica) describeAnnouncement() string {
	node, _ := r.group.host.config.Transport.GetPeer(rpc.NodeID(r.log.announcedNodes[0]))
	return fmt.Sprintf("an interrupted recovery may have promoted node %s; start that node on its disk; if it is lost, repeat the command, or remove the node", node.Name)
}
