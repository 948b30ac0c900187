package cluster

import (
	"slices"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// responseTimeoutRounds is the number of heartbeat rounds after which a silent replica is unresponsive.
	responseTimeoutRounds = 2
	// lagTimeoutRounds is the number of consecutive rounds for which the source may be behind another replica.
	lagTimeoutRounds = 3
)

// sourceSelector decides which control replicas receive a member's heartbeats and which one,
// the source, the member follows. It performs no I/O and is not safe for concurrent use.
type sourceSelector struct {
	// local are the replicas of the member's site, in order of preference.
	local, remote []rpc.NodeID
	responses     map[rpc.NodeID]heartbeatResponse
	round         uint64
	// source is 0 until a replica has responded.
	source    rpc.NodeID
	lagRounds int
}

type heartbeatResponse struct {
	round, mapVersion uint64
	silentSiteCount   uint32
}

// isBehind also holds for a replica that has lost its route to a site. Its table would show that whole site as down.
func (r heartbeatResponse) isBehind(other heartbeatResponse) bool {
	return r.mapVersion < other.mapVersion || r.mapVersion == other.mapVersion && r.silentSiteCount > other.silentSiteCount
}

func (s *sourceSelector) isResponsive(replica rpc.NodeID) bool {
	response, exists := s.responses[replica]
	return exists && s.round-response.round <= responseTimeoutRounds
}

func (s *sourceSelector) hasMap(replica rpc.NodeID) bool {
	return s.isResponsive(replica) && s.responses[replica].mapVersion > 0
}

// listTargets includes other sites only while no replica of the member's site responds with a map.
func (s *sourceSelector) listTargets() []rpc.NodeID {
	if len(s.local) > 0 && (s.round <= responseTimeoutRounds || slices.ContainsFunc(s.local, s.hasMap)) {
		return s.local
	}
	return slices.Concat(s.local, s.remote)
}

func (s *sourceSelector) recordResponse(replica rpc.NodeID, mapVersion uint64, silentSiteCount uint32) {
	s.responses[replica] = heartbeatResponse{round: s.round, mapVersion: mapVersion, silentSiteCount: silentSiteCount}
	if s.source == 0 && len(s.local) > 0 && replica == s.local[0] {
		s.source = replica
	}
}

// advanceRound replaces a source that is unresponsive or stays behind.
func (s *sourceSelector) advanceRound() {
	s.round++
	targets := s.listTargets()
	var best rpc.NodeID
	for _, replica := range targets {
		if s.isResponsive(replica) && (best == 0 || s.responses[best].isBehind(s.responses[replica])) {
			best = replica
		}
	}
	if best == 0 {
		return
	}
	if s.responses[s.source].isBehind(s.responses[best]) {
		s.lagRounds++
	} else {
		s.lagRounds = 0
	}
	if !s.isResponsive(s.source) || !slices.Contains(targets, s.source) || s.lagRounds >= lagTimeoutRounds {
		s.source, s.lagRounds = best, 0
	}
}
