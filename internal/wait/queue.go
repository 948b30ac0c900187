package wait

import "sync"

// Queue has many producers and one consumer. The producers bound its length.
type Queue[Item any] struct {
	mutex sync.Mutex
	items []Item
	// Ready receives a value after a push to an empty queue.
	Ready chan struct{}
}

// NewQueue returns an empty queue.
func NewQueue[Item any]() *Queue[Item] {
	return &Queue[Item]{Ready: make(chan struct{}, 1)}
}

// Push appends item. It never blocks.
func (q *Queue[Item]) Push(item Item) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	first := len(q.items) == 1
	q.mutex.Unlock()
	if first {
		Notify(q.Ready)
	}
}

// Drain returns all items. It reuses previous, the result of the preceding call.
func (q *Queue[Item]) Drain(previous []Item) []Item {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}
