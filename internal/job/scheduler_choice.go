package job

import (
	"encoding/binary"
	"slices"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ChooseScheduler spreads jobs over the live schedulers by rendezvous hashing, and
// prefers those that are not slow, and then those in preferredSite.
// It returns 0 if no scheduler but excluded is live.
func ChooseScheduler(member *cluster.Member, jobID, preferredSite string, excluded ...rpc.NodeID) rpc.NodeID {
	var chosen rpc.NodeID
	var highestScore uint64
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_SCHEDULER) {
		id := rpc.NodeID(node.Id)
		if node.State == clusterpb.NodeState_NODE_STATE_REMOVED || !member.IsLive(id) || slices.Contains(excluded, id) {
			continue
		}
		// The multiplication removes the CRC's linearity, which would correlate the scores of different nodes.
		score := checksum.Compute(binary.BigEndian.AppendUint32([]byte(jobID), node.Id)) * 0x9e3779b97f4a7c15 >> 2
		if node.Site == preferredSite {
			score |= 1 << 62
		}
		if !member.IsSlow(id) {
			score |= 1 << 63
		}
		if score >= highestScore {
			chosen, highestScore = id, score
		}
	}
	return chosen
}

// DescribeSiteOutage returns why no output can commit, or "" if every data site is reachable.
func DescribeSiteOutage(member *cluster.Member) string {
	for _, site := range member.GetMap().GetDataSites() {
		if !member.IsSiteReachable(site) {
			return "site " + site + " is unreachable, and outputs commit only when both data sites hold them"
		}
	}
	return ""
}
