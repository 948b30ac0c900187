package blob

import (
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// The reserve is 1/reserveDivisor of the disk, at most maxReserveBytes.
	// It is left to compaction and to the node's other roles.
	reserveDivisor  = 20
	maxReserveBytes = 4 << 30
	// lowSpaceBytes is the free space below which compaction becomes aggressive.
	lowSpaceBytes = 256 << 20
	// unknownDiskBytes is the size assumed for a file system that reports none.
	unknownDiskBytes = 1 << 40
)

// Usage is a store's space accounting.
type Usage struct {
	// FreeBytes excludes the reserve.
	CapacityBytes, FreeBytes, CopyCount uint64
}

// space estimates free space without a system call per write. Concurrent writes may enter the reserve slightly.
type space struct {
	fs         vfs.FS
	directory  string
	limitBytes int64

	usedBytes, diskBytes atomic.Int64
	// diskFreeBytes is the last measurement less the reserve and the writes since.
	diskFreeBytes atomic.Int64
}

func (p *space) initialize(config Config) {
	p.fs, p.directory, p.limitBytes = config.FS, config.Directory, math.MaxInt64
	if config.CapacityBytes > 0 {
		p.limitBytes = int64(min(config.CapacityBytes, math.MaxInt64))
	}
	p.diskBytes.Store(unknownDiskBytes)
	p.diskFreeBytes.Store(unknownDiskBytes)
}

func (p *space) refresh() {
	if usage, err := p.fs.GetDiskUsage(p.directory); err == nil {
		p.diskBytes.Store(int64(usage.TotalBytes))
		p.diskFreeBytes.Store(int64(usage.AvailBytes) - p.getReserveBytes())
	} else if p.diskBytes.Load() == unknownDiskBytes {
		p.diskFreeBytes.Store(unknownDiskBytes - p.usedBytes.Load())
	}
}

// addUsage records written bytes, or removed bytes if size is negative. A removed file may
// have other hard links, so its space counts as free on the disk only after a refresh.
func (p *space) addUsage(size int64) {
	p.usedBytes.Add(size)
	p.diskFreeBytes.Add(-max(size, 0))
}

func (p *space) getFreeBytes() int64 {
	return max(0, min(p.diskFreeBytes.Load(), p.limitBytes-p.usedBytes.Load()))
}

func (p *space) getReserveBytes() int64 {
	return min(p.diskBytes.Load()/reserveDivisor, maxReserveBytes)
}

// GetReserveBytes returns the free space of the disk below which the store refuses writes.
func (s *Store) GetReserveBytes() int64 { return s.space.getReserveBytes() }

func (p *space) getCapacityBytes() int64 { return min(p.diskBytes.Load(), p.limitBytes) }

func (p *space) isLow() bool { return p.getFreeBytes() <= min(lowSpaceBytes, p.getCapacityBytes()/4) }

func (p *space) checkFreeBytes(size int64) error {
	if freeBytes := p.getFreeBytes(); size > freeBytes {
		return rpc.Errorf(rpc.NoSpace, "out of space: the write needs %d bytes and %d are free above the reserve", size, freeBytes)
	}
	return nil
}

// GetStoredBytes includes deleted copies that await compaction.
func (s *Store) GetStoredBytes() uint64 { return uint64(max(s.space.usedBytes.Load(), 0)) }

// GetUsage does no I/O.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Usage{uint64(s.space.getCapacityBytes()), uint64(s.space.getFreeBytes()), uint64(s.index.count)}
}

// checkCapacity precedes a hard link of size bytes. That takes no space now, but repair writes each copy in full.
func (p *space) checkCapacity(size int64) error {
	if freeBytes := max(0, min(p.limitBytes, p.diskBytes.Load()-p.getReserveBytes())-p.usedBytes.Load()); size > freeBytes {
		return rpc.Errorf(rpc.NoSpace, "out of space: the copy needs %d bytes and %d of the capacity are unused", size, freeBytes)
	}
	return nil
}
