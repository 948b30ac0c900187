package metadata

// Shard time is a count of milliseconds that the log carries. The leader advances it by its monotonic clock, in a command
// ahead of the entries that it appends. Everyone else only converts between it and their own monotonic clock, so wall clocks
// play no part. It stands still while no replica runs.
//
// A replica that restarts continues from the last reading in the log, so its clock is behind those that kept running.
// A deadline is therefore valid only under the clock that it was derived from.

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// clockMethod returns a replica's estimate for Query.shard in ProposeResponse.time_ms.
var clockMethod = rpc.NewMethod[metadatapb.Query, metadatapb.ProposeResponse]("metadata.ReadClock", rpc.Control)

const (
	// noClockID stands for the clock of a shard that has no named reading yet. Every deadline under it is late.
	noClockID = 1
	// maxEstimateAge bounds the drift of a replica's estimate: any new reading replaces an older estimate.
	maxEstimateAge = time.Minute
)

// clockEstimate is an observation of one clock. It is behind that clock by the observation's delay.
type clockEstimate struct {
	clockID    uint64
	timeMs     int64
	observedAt time.Time
}

func newClockEstimate(clockID uint64, timeMs int64) *clockEstimate {
	return &clockEstimate{cmp.Or(clockID, noClockID), timeMs, time.Now()}
}

// convertTime returns the shard time at local.
func (e *clockEstimate) convertTime(local time.Time) int64 {
	return e.timeMs + local.Sub(e.observedAt).Milliseconds()
}

// replicaClocks has the clock that a replica reads while it leads, and its estimate of the clock of the last reading in the log.
type replicaClocks struct {
	own, leader atomic.Pointer[clockEstimate]
	// lastReadingMs belongs to Publish.
	lastReadingMs int64
}

// Publish implements consensus.StateMachine.
func (m *replicaMachine) Publish(appliedIndex uint64) {
	m.Machine.Publish(appliedIndex)
	published, now := m.GetPublished(), time.Now()
	if own := m.clocks.own.Load(); published.TimeMs > own.convertTime(now) {
		m.clocks.own.Store(newClockEstimate(own.clockID, published.TimeMs))
	}
	leader, readingMs := m.clocks.leader.Load(), published.ClockReadingMs
	if leader.clockID != cmp.Or(published.ClockID, noClockID) || readingMs > leader.convertTime(now) ||
		readingMs != m.clocks.lastReadingMs && now.Sub(leader.observedAt) > maxEstimateAge {
		m.clocks.leader.Store(newClockEstimate(published.ClockID, readingMs))
	}
	m.clocks.lastReadingMs = readingMs
}

func newReplicaMachine(shardID uint32) *replicaMachine {
	m := &replicaMachine{Machine: shard.NewMachine(shardID)}
	m.clocks.own.Store(newClockEstimate(generateWriterID(), 0))
	m.clocks.leader.Store(newClockEstimate(noClockID, 0))
	return m
}

// encodeClockCommand is consensus.GroupConfig.EncodeClockCommand.
func (m *replicaMachine) encodeClockCommand() []byte {
	own, now := m.clocks.own.Load(), time.Now()
	command := &metadatapb.Command{Version: format.GetActive(), Clock: &metadatapb.ClockReading{ClockId: own.clockID, TimeMs: own.convertTime(now), UnixS: wallclock.Now().Unix()}}
	encoded, _ := command.MarshalVT() // It never fails.
	return encoded
}

// newResponse has the replica's estimate of the shard's time.
func (r *replica) newResponse() *metadatapb.ProposeResponse {
	leader := r.machine.clocks.leader.Load()
	return &metadatapb.ProposeResponse{ClockId: leader.clockID, TimeMs: leader.convertTime(time.Now()), LeaseHolder: uint32(r.group.GetStatus().LeaseHolder)}
}

func (s *Server) handleReadClock(_ context.Context, _ rpc.NodeID, query *metadatapb.Query) (*metadatapb.ProposeResponse, error) {
	local, err := s.getReplica(query.Shard)
	if err != nil {
		return nil, err
	}
	return local.newResponse(), nil
}

// getShardClock asks the nearest replica for the shard's time if no reply has told it yet.
func (c *Client) getShardClock(ctx context.Context, shardID uint32) (*clockEstimate, error) {
	clock := &c.shards[shardID].clock
	if clock.Load() == nil {
		response, err := callShard(ctx, c, shardID, clockMethod, &metadatapb.Query{Shard: shardID})
		if err != nil {
			return nil, err
		}
		clock.Store(newClockEstimate(response.ClockId, response.TimeMs))
	}
	return clock.Load(), nil
}
