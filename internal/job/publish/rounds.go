package publish

import (
	"context"
	"sync"
	"time"
)

const (
	// These bound the concurrent rounds that are not full. Reservations wait for credit, which fills their rounds, and links do not.
	maxReservationRoundCount, maxLinkRoundCount = 3, 2
	// collectionDelay precedes a round that follows another. Batches leave together, and would otherwise take one slot each.
	collectionDelay = 10 * time.Millisecond
	// fullRoundFilesPerShard is a mean at which a shard's files usually still fit in one entry.
	fullRoundFilesPerShard = 200
)

// roundCombiner merges concurrent calls. The files of one batch of results are spread over all shards, so a call for
// each batch would make log entries of a few files. A full round gains nothing by waiting, and starts without a slot.
type roundCombiner struct {
	run           func(context.Context, []*Publication) error
	slots         chan struct{}
	fullFileCount int

	mutex sync.Mutex
	// next has the rounds that accept publications, by stage.
	next map[uint32]*round
}

type round struct {
	publications []*Publication
	fileCount    int
	// err is set before done is closed.
	err        error
	full, done chan struct{}
}

func newRoundCombiner(maxRoundCount int, shardCount uint32, run func(context.Context, []*Publication) error) *roundCombiner {
	return &roundCombiner{
		run: run, slots: make(chan struct{}, maxRoundCount), fullFileCount: int(shardCount) * fullRoundFilesPerShard, next: map[uint32]*round{},
	}
}

// joinRound returns the error of a run that includes publications. All callers' contexts must end together.
func (c *roundCombiner) joinRound(ctx context.Context, publications []*Publication) error {
	if len(publications) == 0 {
		return nil
	}
	stage := publications[0].stage
	c.mutex.Lock()
	current, isFollower := c.next[stage]
	if !isFollower {
		current = &round{full: make(chan struct{}), done: make(chan struct{})}
		c.next[stage] = current
	}
	current.publications = append(current.publications, publications...)
	if current.fileCount += countFiles(publications); current.fileCount >= c.fullFileCount {
		delete(c.next, stage)
		close(current.full)
	}
	c.mutex.Unlock()
	if isFollower {
		<-current.done
		return current.err
	}
	if c.acquireSlot(current) {
		defer func() { <-c.slots }()
	}
	c.mutex.Lock()
	if c.next[stage] == current {
		delete(c.next, stage)
	}
	c.mutex.Unlock()
	current.err = c.run(ctx, current.publications)
	close(current.done)
	return current.err
}

// acquireSlot returns false if the round has become full instead.
func (c *roundCombiner) acquireSlot(current *round) bool {
	if len(c.slots) > 0 {
		select {
		case <-current.full:
			return false
		case <-time.After(collectionDelay):
		}
	}
	select {
	case <-current.full:
		return false
	case c.slots <- struct{}{}:
		return true
	}
}

func countFiles(publications []*Publication) (count int) {
	for _, publication := range publications {
		count += len(publication.files)
	}
	return count
}
