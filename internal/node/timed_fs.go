package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/counter"
)

var syncCount = counter.Get("syncs")

// timedFS measures the syncs of the files that it opens for writing.
type timedFS struct {
	vfs.FS
	recordSync syncRecorder
}

// syncRecorder takes the start of a sync that has just ended, and the longest of the writes that it covers.
type syncRecorder func(start time.Time, longestWrite time.Duration)

// newTimedFS returns the file system of one store.
func (n *Node) newTimedFS(store string, latest *cluster.SyncWindow) vfs.FS {
	durations := promauto.With(n.registry).NewHistogram(prometheus.HistogramOpts{
		Name: "mobula_fsync_duration_seconds", Help: "Duration of fsync and fdatasync calls.",
		ConstLabels: prometheus.Labels{"store": store}, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
	})
	return timedFS{cmp.Or(n.config.FS, vfs.Default), func(start time.Time, longestWrite time.Duration) {
		syncCount.Add(1)
		durations.Observe(time.Since(start).Seconds())
		// A direct write, or one that waits for the journal or for dirty pages, takes the disk's time before the sync.
		latest.RecordSince(start.Add(-longestWrite))
	}}
}

func (f timedFS) Unwrap() vfs.FS { return f.FS }

func (f timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f timedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{File: file, recordSync: f.recordSync}, nil
}

type timedFile struct {
	vfs.File
	recordSync   syncRecorder
	longestWrite atomic.Int64
}

// recordWrite may lose one of two concurrent durations.
func (f *timedFile) recordWrite(start time.Time) {
	f.longestWrite.Store(max(f.longestWrite.Load(), int64(time.Since(start))))
}

func (f *timedFile) Preallocate(offset, length int64) error {
	defer f.recordWrite(time.Now())
	return f.File.Preallocate(offset, length)
}

func (f *timedFile) Write(data []byte) (int, error) {
	defer f.recordWrite(time.Now())
	return f.File.Write(data)
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.recordWrite(time.Now())
	return f.File.WriteAt(data, offset)
}

func (f *timedFile) Sync() error {
	defer f.recordSync(time.Now(), time.Duration(f.longestWrite.Swap(0)))
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer f.recordSync(time.Now(), time.Duration(f.longestWrite.Swap(0)))
	return f.File.SyncData()
}
