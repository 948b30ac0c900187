package metadata

// Shard time is a count of milliseconds that the log carries. The leader advances it by its monotonic clock, in a command
// ahead of the entries that it appends. Everyone else only converts between it and their own monotonic clock, so wall clocks
// play no part. It stands still while no replica runs.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// clockMethod returns a replica's estimate for Query.shard in ProposeResponse.time_ms.
var clockMethod = rpc.NewMethod[metadatapb.Query, metadatapb.ProposeResponse]("metadata.ReadClock", rpc.Control)

// shardClock estimates a shard's time from an observation of it. The estimate is behind by that observation's delay.
type shardClock struct {
	// origin is the local time at which the shard's time was zero, or nil before the first observation.
	origin atomic.Pointer[time.Time]
}

func (c *shardClock) recordTime(timeMs int64) {
	origin := time.Now().Add(-time.Duration(timeMs) * time.Millisecond)
	c.origin.Store(&origin)
}

// convertTime returns the shard time at local, and false if none has been observed.
func (c *shardClock) convertTime(local time.Time) (timeMs int64, isKnown bool) {
	origin := c.origin.Load()
	if origin == nil {
		return 0, false
	}
	return local.Sub(*origin).Milliseconds(), true
}

// Publish implements consensus.StateMachine.
func (m *replicaMachine) Publish(appliedIndex uint64) {
	m.Machine.Publish(appliedIndex)
	timeMs := m.GetPublished().TimeMs
	if estimateMs, isKnown := m.clock.convertTime(time.Now()); !isKnown || timeMs > estimateMs {
		m.clock.recordTime(timeMs)
	}
}

// readClock returns the replica's estimate of the shard's time.
func (m *replicaMachine) readClock() int64 {
	timeMs, _ := m.clock.convertTime(time.Now())
	return timeMs
}

// encodeClockCommand is consensus.GroupConfig.EncodeClockCommand.
func (m *replicaMachine) encodeClockCommand() []byte {
	command := &metadatapb.Command{Version: shard.FormatVersion, Clock: &metadatapb.ClockReading{TimeMs: m.readClock(), UnixS: time.Now().Unix()}}
	encoded, _ := command.MarshalVT() // It never fails.
	return encoded
}

func (s *Server) handleReadClock(_ context.Context, _ rpc.NodeID, query *metadatapb.Query) (*metadatapb.ProposeResponse, error) {
	local, err := s.getReplica(query.Shard)
	if err != nil {
		return nil, err
	}
	return &metadatapb.ProposeResponse{TimeMs: local.machine.readClock(), LeaseHolder: uint32(local.group.GetStatus().LeaseHolder)}, nil
}

// convertToShardTime asks the nearest replica for the shard's time if no reply has told it yet.
func (c *Client) convertToShardTime(ctx context.Context, shardID uint32, local time.Time) (timeMs int64, err error) {
	clock := &c.shards[shardID].clock
	if timeMs, isKnown := clock.convertTime(local); isKnown {
		return timeMs, nil
	}
	response, err := callShard(ctx, c, shardID, clockMethod, &metadatapb.Query{Shard: shardID})
	if err != nil {
		return 0, err
	}
	clock.recordTime(response.TimeMs)
	timeMs, _ = clock.convertTime(local)
	return timeMs, nil
}
