package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// refusalTimeout bounds the wait for a node that is down.
const refusalTimeout = time.Second

// writerExpiry expires one shard's dead writers, which turns their undecided copies into orphans.
// Expiring a live writer loses nothing, but it fails that writer's writes in progress.
type writerExpiry struct {
	objects *object.Service
	shardID uint32
	// downTimeout is how long a writer's node must be down, in a reachable site.
	downTimeout time.Duration
	// requiresRefusal spares a node that is only silent, as a paused or cut-off one is.
	requiresRefusal bool
	// confirmed maps a writer to the incarnation of its node at the time that the node last claimed it.
	// So a node is asked once for each of its writers and restarts, and never polled.
	confirmed map[uint64]uint64
}

func (e *writerExpiry) expireDeadWriters(ctx context.Context) error {
	member, records := e.objects.Member, e.objects.Metadata
	writers, err := records.ListWriters(ctx, e.shardID)
	if err != nil {
		return err
	}
	confirmed, suspectsByNode := map[uint64]uint64{}, map[rpc.NodeID][]uint64{}
	for _, writer := range writers {
		if incarnation, found := e.confirmed[writer.ID]; found && member.IsLive(writer.Node) && incarnation == member.GetNodeStatus(writer.Node).GetIncarnation() {
			confirmed[writer.ID] = incarnation
		} else {
			suspectsByNode[writer.Node] = append(suspectsByNode[writer.Node], writer.ID)
		}
	}
	e.confirmed = confirmed
	var mutex sync.Mutex
	return forEachNode(suspectsByNode, func(node rpc.NodeID, suspects []uint64) error {
		incarnation := member.GetNodeStatus(node).GetIncarnation()
		current, known := e.getCurrentWriter(ctx, node)
		for _, writer := range suspects {
			if known && writer == current {
				mutex.Lock()
				confirmed[writer] = incarnation
				mutex.Unlock()
			} else if known {
				if err := records.ExpireWriter(ctx, e.shardID, writer); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// getCurrentWriter returns 0 for a node that is gone.
func (e *writerExpiry) getCurrentWriter(ctx context.Context, id rpc.NodeID) (writer uint64, known bool) {
	member := e.objects.Member
	if node := member.GetMap().GetNode(id); !member.IsLive(id) {
		return 0, node.GetState() == clusterpb.NodeState_NODE_STATE_REMOVED ||
			member.IsSiteReachable(node.GetSite()) && member.GetDownDuration(id) > e.downTimeout && (!e.requiresRefusal || e.isRefusing(ctx, id))
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	list, err := getWritersMethod.Call(ctx, member.GetTransport(), id, &rpc.Empty{})
	if err != nil || int(e.shardID) >= len(list.Writers) {
		return 0, false
	}
	return list.Writers[e.shardID], true
}

func (e *writerExpiry) isRefusing(ctx context.Context, id rpc.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	transport := e.objects.Member.GetTransport()
	_, err := getWritersMethod.Call(ctx, transport, id, &rpc.Empty{})
	return err != nil && ctx.Err() == nil && transport.IsRefusing(id)
}
