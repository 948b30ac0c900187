package consensus

// A job fills the memtables of all replicas together. On a disk with little spare bandwidth, their tables then delay the syncs
// that users' writes wait for. So the start of a burst of tables, which memory can absorb, is written at a rate that
// falls as the log's syncs get slower. See journal/writes-beside-jobs.md.

import (
	"sync"
	"time"
)

const (
	// A host writes one table buffer in syncsPerTableBuffer times the mean duration of a sync: 10 MB/s at 0.5 ms.
	syncsPerTableBuffer = 24
	maxTableBufferPause = 100 * time.Millisecond
	// The mean is a moving average over about meanSyncCount syncs. A log without a sync in logIdleTimeout delays no table.
	meanSyncCount  = 8
	logIdleTimeout = 200 * time.Millisecond
	// A burst ends once no table has been written for tableBurstGap. Only its first maxYieldDuration is paced.
	tableBurstGap    = 500 * time.Millisecond
	maxYieldDuration = 3 * time.Second
	// Pacing also ends once the host has filled maxYieldMemtableCount memtables in the burst. With the one that
	// is being flushed, that leaves any database another memtable before Pebble stalls its writes.
	maxYieldMemtableCount = memtableStallCount - 2
	// memtableBytesPerRow exceeds the mean size of a node of Pebble's skip list.
	memtableBytesPerRow = 64
)

// diskPacer is shared by the flushes and compactions of a host.
type diskPacer struct {
	maxBurstBytes int

	mutex            sync.Mutex
	meanSyncDuration time.Duration
	lastSyncTime     time.Time
	// lastWriteTime is in the future while a writer waits.
	burstStart, lastWriteTime time.Time
	// burstBytes have been added to memtables since burstStart.
	burstBytes int
}

func newDiskPacer(memtableBytes int) *diskPacer {
	return &diskPacer{maxBurstBytes: maxYieldMemtableCount * memtableBytes}
}

// recordSync reports a write of the log that began at start and has just ended.
func (p *diskPacer) recordSync(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSyncTime = time.Now()
	p.meanSyncDuration += (p.lastSyncTime.Sub(start) - p.meanSyncDuration) / meanSyncCount
}

// recordCommit reports a batch that a database has added to its memtable.
func (p *diskPacer) recordCommit(byteCount, rowCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burstBytes += byteCount + rowCount*memtableBytesPerRow
}

// reserveWrite returns the delay after which the caller may write one table buffer.
func (p *diskPacer) reserveWrite() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.lastWriteTime) > tableBurstGap {
		p.burstStart, p.burstBytes = now, 0
	}
	if p.lastWriteTime.Before(now) {
		p.lastWriteTime = now
	}
	if p.lastWriteTime.Sub(p.burstStart) >= maxYieldDuration || p.burstBytes >= p.maxBurstBytes || now.Sub(p.lastSyncTime) > logIdleTimeout {
		return 0
	}
	p.lastWriteTime = p.lastWriteTime.Add(min(syncsPerTableBuffer*p.meanSyncDuration, maxTableBufferPause))
	return p.lastWriteTime.Sub(now)
}
