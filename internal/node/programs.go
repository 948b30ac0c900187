package node

import (
	"context"
	"fmt"
	"hash/fnv"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const programScanInterval = time.Minute

// reportPrograms puts a digest of the tasks' programs in the heartbeats, and serves their list for a comparison.
func (n *Node) reportPrograms() {
	if n.Sandboxes == nil {
		return
	}
	var digest atomic.Uint64
	var lacksGawk atomic.Bool
	scanPrograms := func() *clusterpb.ProgramList {
		sizes := n.Sandboxes.ScanPrograms()
		lacksGawk.Store(!n.Sandboxes.HasGawk())
		hash := fnv.New64a()
		fmt.Fprint(hash, sizes) // fmt sorts the keys.
		digest.Store(hash.Sum64() | 1)
		return &clusterpb.ProgramList{Sizes: sizes}
	}
	scanPrograms()
	n.Member.AddStatusSource(func(status *clusterpb.NodeStatus) {
		status.ProgramsDigest, status.LacksGawk = digest.Load(), lacksGawk.Load()
	})
	cluster.ListProgramsMethod.Handle(n.transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*clusterpb.ProgramList, error) {
		return scanPrograms(), nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	n.addCloser(cancel)
	go func() {
		for wait.Sleep(ctx, programScanInterval) == nil {
			scanPrograms()
		}
	}()
}
