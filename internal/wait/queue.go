package wait

import "sync"

// Queue has many producers and one consumer. The producers bound its length.
type Queue[Item any] struct {
	mutex sync.Mutex
	items []Item
	// isNotified is set from a Push until the next Drain.
	isNotified bool
	// Ready receives a value after the first Push that follows a Drain.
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
	wasNotified := q.isNotified
	q.isNotified = true
	q.mutex.Unlock()
	if !wasNotified {
		Notify(q.Ready)
	}
}

// PushWithoutNotification is Push for a producer that wakes the consumer by itself.
func (q *Queue[Item]) PushWithoutNotification(item Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
}

// Drain returns all items. It reuses previous, the result of the preceding call.
func (q *Queue[Item]) Drain(previous []Item) []Item {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.isNotified = previous[:0], false
	return items
}
