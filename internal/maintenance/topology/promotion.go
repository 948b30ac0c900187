package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// EmptyLogIndex is the last index of a log without entries.
const EmptyLogIndex = 1

// SuspensionWarning is part of the plan of each recovery of the control group.
const SuspensionWarning = "every access key but this request's is suspended, because revocations of keys, grants and memberships may be undone; " +
	"repeat those, and resume the valid keys with 'mobula admin key resume'"

// Replica is a replica that answered.
type Replica struct {
	Node rpc.NodeID
	// inSurvivingSite is set in the data site that remains.
	inSurvivingSite bool
	*clusterpb.ReplicaReport
}

// promotion names the replica from which a group without a quorum continues.
type promotion struct {
	Replica
	highestTerm uint64
}

// planPromotion chooses the most current log, by Raft's order. A write is confirmed only after a replica of each data
// site has acknowledged an entry of the leader's term at or after it. So that log holds every confirmed write
// if all voters of the surviving site are among survivors, with their disks.
func planPromotion(survivors []Replica) (promotion, error) {
	survivors = slices.DeleteFunc(slices.Clone(survivors), func(s Replica) bool { return s.LastIndex <= EmptyLogIndex })
	if len(survivors) == 0 {
		return promotion{}, fmt.Errorf("no replica with data answers")
	}
	getPreference := func(s Replica) (preference int) {
		if s.Failure == "" && !s.NeedsSnapshot {
			preference += 2
		}
		if s.inSurvivingSite {
			preference++
		}
		return preference
	}
	best := promotion{Replica: slices.MaxFunc(survivors, func(a, b Replica) int {
		return cmp.Or(CompareLogs(a, b), cmp.Compare(getPreference(a), getPreference(b)), cmp.Compare(a.Node, b.Node))
	})}
	for _, s := range survivors {
		best.highestTerm = max(best.highestTerm, s.Term)
	}
	switch {
	case best.Failure != "":
		return best, fmt.Errorf("its most current replica has failed: %s", best.Failure)
	case best.NeedsSnapshot:
		return best, fmt.Errorf("its most current replica has a log and no database")
	}
	return best, nil
}
