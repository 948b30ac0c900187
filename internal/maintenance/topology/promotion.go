package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// emptyLogIndex is the last index of a log without entries.
const emptyLogIndex = 1

// survivor is a replica that answered.
type survivor struct {
	node rpc.NodeID
	// inSurvivingSite is set in the data site that remains.
	inSurvivingSite bool
	*clusterpb.ReplicaReport
}

// promotion names the replica from which a group without a quorum continues.
type promotion struct {
	survivor
	highestTerm uint64
}

// planPromotion chooses the most current log, by Raft's order. A write is confirmed only after a replica of each data
// site has acknowledged an entry of the leader's term at or after it. So that log holds every confirmed write
// if all voters of the surviving site are among survivors, with their disks.
func planPromotion(survivors []survivor) (promotion, error) {
	survivors = slices.DeleteFunc(slices.Clone(survivors), func(s survivor) bool { return s.LastIndex <= emptyLogIndex })
	if len(survivors) == 0 {
		return promotion{}, fmt.Errorf("no replica with data answers")
	}
	getPreference := func(s survivor) (preference int) {
		if s.Failure == "" && !s.NeedsSnapshot {
			preference += 2
		}
		if s.inSurvivingSite {
			preference++
		}
		return preference
	}
	best := promotion{survivor: slices.MaxFunc(survivors, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
			cmp.Compare(getPreference(a), getPreference(b)), cmp.Compare(a.node, b.node))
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
