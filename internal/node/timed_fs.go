package node

import (
	"cmp"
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
	recordSync func(start time.Time)
}

// newTimedFS returns the file system of one store.
func (n *Node) newTimedFS(store string, latest *cluster.LatencyWindow) vfs.FS {
	durations := promauto.With(n.registry).NewHistogram(prometheus.HistogramOpts{
		Name: "mobula_fsync_duration_seconds", Help: "Duration of fsync and fdatasync calls.",
		ConstLabels: prometheus.Labels{"store": store}, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
	})
	return timedFS{cmp.Or(n.config.FS, vfs.Default), func(start time.Time) {
		syncCount.Add(1)
		durations.Observe(time.Since(start).Seconds())
		latest.RecordSince(start)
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
	return &timedFile{file, f.recordSync}, nil
}

type timedFile struct {
	vfs.File
	recordSync func(start time.Time)
}

func (f *timedFile) Sync() error {
	defer f.recordSync(time.Now())
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer f.recordSync(time.Now())
	return f.File.SyncData()
}
