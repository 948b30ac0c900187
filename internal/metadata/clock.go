package metadata

// Shard time is a count of milliseconds that the log carries. The leader advances it by its monotonic clock, in a command
// ahead of the entries that it appends. Everyone else only converts between it and their own monotonic clock, so wall clocks
// play no part. It stands still while no replica runs.

import (
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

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
