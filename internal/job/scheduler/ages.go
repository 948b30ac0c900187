package scheduler

import "time"

// ageTable measures by this node's monotonic clock for how long its scans have found something. The times in
// records are by another node's wall clock, so they cannot show that a submission has been abandoned.
type ageTable struct{ previous, current map[string]time.Time }

// beginScan forgets the IDs that the last scan did not find.
func (t *ageTable) beginScan() { t.previous, t.current = t.current, map[string]time.Time{} }

// recordSighting returns the time since the first of the consecutive scans that found id.
func (t *ageTable) recordSighting(id string, now time.Time) time.Duration {
	firstTime, isKnown := t.previous[id]
	if !isKnown {
		firstTime = now
	}
	t.current[id] = firstTime
	return now.Sub(firstTime)
}
