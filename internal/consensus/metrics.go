package consensus

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/counter"
)

var (
	packetCount     = counter.Get("raft_packets")
	logFrameCount   = counter.Get("raft_log_frames")
	applyBatchCount = counter.Get("raft_apply_batches")
	// refusedEntryBytes counts the entries that arrived beyond a replica's backlog limit.
	refusedEntryBytes = counter.Get("raft_refused_entry_bytes")
	// The durations are wall time, summed over the databases.
	flushMicroseconds      = counter.Get("database_flush_us")
	compactionMicroseconds = counter.Get("database_compaction_us")
)

// addEventLogging makes listener report flushes and compactions at debug level, and write stalls as warnings.
func addEventLogging(listener *pebble.EventListener, logger *slog.Logger) {
	listener.FlushEnd = func(info pebble.FlushInfo) {
		flushMicroseconds.Add(info.Duration.Microseconds())
		logger.Debug("database flushed", "duration", info.Duration, "input_bytes", info.InputBytes, "table_count", len(info.Output))
	}
	listener.CompactionEnd = func(info pebble.CompactionInfo) {
		compactionMicroseconds.Add(info.Duration.Microseconds())
		logger.Debug("database compacted", "duration", info.Duration, "reason", info.Reason, "level", info.Output.Level, "table_count", len(info.Output.Tables))
	}
	listener.WriteStallBegin = func(info pebble.WriteStallBeginInfo) {
		logger.Warn("database writes are stalled", "reason", info.Reason)
	}
}
