package publish

import (
	"context"
	"sync"
)

// These bound the concurrent rounds. Reservations wait for credit, which fills their rounds.
// Links do not, and a second round at once would only halve their entries.
const maxReservationRoundCount, maxLinkRoundCount = 3, 1

// roundCombiner merges concurrent calls. The files of one batch of results are spread over all shards, so a call for
// each batch would make log entries of a few files.
type roundCombiner struct {
	run   func(context.Context, []*Publication) error
	slots chan struct{}

	mutex sync.Mutex
	// next has the rounds that wait for a slot, by stage.
	next map[uint32]*round
}

type round struct {
	publications []*Publication
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func newRoundCombiner(maxRoundCount int, run func(context.Context, []*Publication) error) *roundCombiner {
	return &roundCombiner{run: run, slots: make(chan struct{}, maxRoundCount), next: map[uint32]*round{}}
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
		current = &round{done: make(chan struct{})}
		c.next[stage] = current
	}
	current.publications = append(current.publications, publications...)
	c.mutex.Unlock()
	if isFollower {
		<-current.done
		return current.err
	}
	c.slots <- struct{}{}
	c.mutex.Lock()
	delete(c.next, stage)
	c.mutex.Unlock()
	current.err = c.run(ctx, current.publications)
	<-c.slots
	close(current.done)
	return current.err
}
