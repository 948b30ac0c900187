package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// attemptList holds a node's attempts in order of assignment, which is nearly the order in which they end.
type attemptList []attemptEntry

// attemptEntry repeats what searches need, so that they touch no attempt.
type attemptEntry struct {
	id         uint64
	assignedAt time.Duration
	*attempt
}

// search first tries expectedIndex.
func (l attemptList) search(id uint64, expectedIndex int) (index int, found bool) {
	if expectedIndex < len(l) && l[expectedIndex].id == id {
		return expectedIndex, true
	}
	return slices.BinarySearchFunc(l, id, func(entry attemptEntry, id uint64) int { return cmp.Compare(entry.id, id) })
}

// find returns nil if the list lacks id.
func (l attemptList) find(id uint64) *attempt {
	if index, found := l.search(id, 0); found {
		return l[index].attempt
	}
	return nil
}

// remove takes time in proportion to the attempt's index.
func (l *attemptList) remove(id uint64) {
	index, _ := l.search(id, 0)
	copy((*l)[1:], (*l)[:index])
	(*l)[0], *l = attemptEntry{}, (*l)[1:]
}

// removeEnded removes the entries without an attempt, which all precede end.
func (l *attemptList) removeEnded(end int) {
	start := end
	for index := end - 1; index >= 0; index-- {
		if (*l)[index].attempt != nil {
			start--
			(*l)[start] = (*l)[index]
		}
	}
	clear((*l)[:start])
	*l = (*l)[start:]
}

// listAssignedBefore returns the entries that were assigned before deadline.
func (l attemptList) listAssignedBefore(deadline time.Duration) attemptList {
	count, _ := slices.BinarySearchFunc(l, deadline, func(entry attemptEntry, deadline time.Duration) int { return cmp.Compare(entry.assignedAt, deadline) })
	return l[:count]
}
