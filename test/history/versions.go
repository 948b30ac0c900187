package history

import (
	"context"
	"fmt"
	"time"

	"github.com/mobula-store/mobula/client"
)

// EnableVersioning must precede the first write. The history then needs RecordVersions after its last.
func (r *Recorder) EnableVersioning(ctx context.Context) error {
	r.history.IsVersioned = true
	return r.Failover.SetVersioning(ctx, r.history.Bucket, client.VersioningEnabled)
}

// RecordVersions lists the versions of every key, without the delete markers.
func (r *Recorder) RecordVersions(ctx context.Context) error {
	var versions []Entry
	for info, err := range r.Failover.ListVersions(ctx, r.history.Bucket, client.ListOptions{Prefix: dataPrefix}) {
		if err == nil && info.IsDeleteMarker {
			continue
		}
		entry := Entry{Key: info.Key}
		if err == nil {
			entry.Value, err = r.values.identifyValue(info.ObjectInfo)
		}
		if err != nil {
			return fmt.Errorf("list versions: %w", err)
		}
		versions = append(versions, entry)
	}
	r.history.Versions = versions
	return nil
}

// checkVersions requires one version for each confirmed write, at most one for a write of unknown outcome, and none
// for any other. It thereby sees the writes that were overwritten before any read.
func (c *checker) checkVersions() {
	// A copy of a changing source has the value Absent, and is the only write of its key.
	unlisted := map[Entry]*Operation{}
	for index := range c.Operations {
		o := &c.Operations[index]
		if o.isWrite() && o.Kind != Delete && o.Kind != DeleteMany && (o.Outcome == Succeeded || o.Outcome == Unknown) {
			unlisted[Entry{o.Key, o.Value}] = o
		}
	}
	// newerReturns holds, for each key, the earliest confirmation among the versions that were listed as newer.
	newerReturns := map[string]time.Duration{}
	for _, version := range c.Versions {
		entry := version
		if unlisted[entry] == nil {
			entry.Value = Absent
		}
		o := unlisted[entry]
		if o == nil {
			c.reportViolation(CheckVersions, "%s has a version with value %d, whose write was rejected, never sent or applied twice", version.Key, version.Value)
			continue
		}
		delete(unlisted, entry)
		newerReturn, hasNewer := newerReturns[o.Key]
		if hasNewer && newerReturn < o.Call {
			c.reportViolation(CheckVersions, "a version that was confirmed at %.4f s is listed as newer than %s", newerReturn.Seconds(), c.formatOperation(o))
		}
		if o.Outcome == Succeeded && (!hasNewer || o.Return < newerReturn) {
			newerReturns[o.Key] = o.Return
		}
	}
	for _, o := range unlisted {
		if o.Outcome == Succeeded {
			c.reportViolation(CheckVersions, "a confirmed write has no version: %s", c.formatOperation(o))
		}
	}
}
