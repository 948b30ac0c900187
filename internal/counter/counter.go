// Package counter counts a process's costly events by name, for the benchmarks' cost reports.
package counter

import (
	"sync"
	"sync/atomic"
)

var counters sync.Map // name -> *atomic.Int64

// Get returns the counter with this name. Callers keep it in a variable.
func Get(name string) *atomic.Int64 {
	value, _ := counters.LoadOrStore(name, new(atomic.Int64))
	return value.(*atomic.Int64)
}

// ReadAll returns the counters that are not zero.
func ReadAll() map[string]int64 {
	counts := map[string]int64{}
	for name, value := range counters.Range {
		if count := value.(*atomic.Int64).Load(); count != 0 {
			counts[name.(string)] = count
		}
	}
	return counts
}
