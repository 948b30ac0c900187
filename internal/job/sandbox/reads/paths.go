package reads

import (
	"maps"
	"slices"
)

// ListPaths returns the observed paths.
func (o *Observer) ListPaths() []string { return slices.Collect(maps.Keys(o.cursors)) }

// SetPaths replaces the observed paths while the processes run on. The files must exist. isUnchanged tells whether a
// path is still the same file. SetPaths reports whether the processes' filter suffices for the new files.
func (o *Observer) SetPaths(paths []string, isUnchanged func(path string) bool) bool {
	next := NewObserver(paths, o.record)
	for _, path := range paths {
		if !isUnchanged(path) {
			continue
		}
		next.cursors[path] = o.cursors[path]
		for _, c := range o.cursors[path] {
			next.pathsByPID[c.pid] = append(next.pathsByPID[c.pid], path)
		}
	}
	o.cursors, o.pathsByPID, o.isBlind = next.cursors, next.pathsByPID, false
	return o.filter == getEveryReadFilter() || o.filter == next.GetFilter()
}
