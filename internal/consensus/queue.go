package consensus

import (
	"sync"

	"github.com/mobula-store/mobula/internal/wait"
)

// queue has many producers and one consumer. push never blocks; the producers bound its length.
type queue[Item any] struct {
	mutex sync.Mutex
	items []Item
	// ready receives a value after a push to an empty queue.
	ready chan struct{}
}

func newQueue[Item any]() *queue[Item] {
	return &queue[Item]{ready: make(chan struct{}, 1)}
}

func (q *queue[Item]) push(item Item) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	first := len(q.items) == 1
	q.mutex.Unlock()
	if first {
		wait.Notify(q.ready)
	}
}

// drain returns all items. It reuses previous, the result of the preceding call.
func (q *queue[Item]) drain(previous []Item) []Item {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}
