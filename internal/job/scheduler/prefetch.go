package scheduler

// Tasks are listed by shard, assigned by node and committed by another shard, so each step finds them in random order,
// and misses the cache. A loop that only loads from many of them overlaps those misses. See journal/scheduler-cpu.md.

import "runtime"

const (
	cacheLineSize = 64
	// prefetchCount tasks fit in the first-level cache.
	prefetchCount = 64
	// The processor prefetches by itself in data of over maxPrefetchedSize bytes.
	maxPrefetchedSize = 256
)

// prefetcher sums the loaded values, so that the compiler keeps the loads.
type prefetcher struct{ sum uint64 }

// loadTask loads from each of the task's cache lines.
func (p *prefetcher) loadTask(t *task) {
	p.sum += uint64(len(t.payload)) + uint64(len(t.attempts)) + uint64(t.state)
}

func (p *prefetcher) loadBytes(data []byte) {
	if len(data) == 0 {
		return
	}
	data = data[:min(len(data), maxPrefetchedSize)]
	p.sum += uint64(data[0]) + uint64(data[min(len(data)-1, cacheLineSize)]) + uint64(data[min(len(data)-1, 2*cacheLineSize)]) + uint64(data[len(data)-1])
}

func (p *prefetcher) finish() { runtime.KeepAlive(p.sum) }

// prefetchNodes loads what placeTask uses of each node.
func (m *machine) prefetchNodes() {
	var loaded prefetcher
	for _, n := range m.nodeByID {
		loaded.sum += uint64(n.slotCount+len(n.attempts)+n.window+n.pendingCount+n.requestSize+len(n.queue.classes)) + uint64(n.preparation)
	}
	for _, n := range m.nodes {
		if len(n.queue.classes) > 0 {
			loaded.sum += uint64(len(n.queue.classes[0]))
		}
	}
	loaded.finish()
}

// prefetchTasks loads the first prefetchCount tasks.
func (q fifo) prefetchTasks() {
	var loaded prefetcher
	for _, t := range q[:min(len(q), prefetchCount)] {
		loaded.loadTask(t)
	}
	loaded.finish()
}

// prefetchTasks loads the tasks of the first count attempts.
func (l attemptList) prefetchTasks(count int) {
	var loaded prefetcher
	for _, entry := range l[:min(len(l), count)] {
		loaded.sum += uint64(entry.since)
	}
	for _, entry := range l[:min(len(l), count)] {
		loaded.loadTask(entry.task)
	}
	loaded.finish()
}

func (b *commitBatch) prefetchTasks() {
	var loaded prefetcher
	for index := range b.commits {
		loaded.loadTask(b.commits[index].task)
	}
	loaded.finish()
}

func (b *commitBatch) prefetchResults() {
	var loaded prefetcher
	for index := range b.commits {
		loaded.loadBytes(b.commits[index].result)
	}
	loaded.finish()
}

func (e exchange) prefetchPayloads() {
	var loaded prefetcher
	for _, assignment := range e.request.Assignments {
		loaded.loadBytes(assignment.Task)
	}
	loaded.finish()
}
