package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/wait"
)

// writePastFrozenHolder blocks a lease holder's event loop until the test ends, and confirms a write without it.
// The nodes share their clocks, so extendLease moves an expiry instead of the holder's clock standing still.
func (c *testCluster) writePastFrozenHolder(extendLease func(*leaseView)) (holder *testNode, confirmedCount uint64) {
	c.waitUntil("a lease holder is frozen", func() bool {
		holder = c.waitForLeader(fiveVoters...)
		g, isFrozen := holder.group.Load(), make(chan bool)
		holder.host.loop.post(func() {
			lease, isValid := g.getLease()
			isIdle := isValid && len(lease.unapplied) == 0
			if isFrozen <- isIdle; isIdle {
				<-c.t.Context().Done()
			}
		})
		return <-isFrozen
	})
	confirmedCount = c.write(excludeNames(fiveVoters, holder.name)[0], "key", AllSites)
	g := holder.group.Load()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	extendLease(&g.lease)
	return holder, confirmedCount
}

func TestWallClockEndsALeaseWhoseBootClockWasFrozen(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	holder, _ := c.writePastFrozenHolder(func(lease *leaseView) { lease.expiry = wait.ReadBootClock() + testTimeout })
	_, isValid := holder.group.Load().getLease()
	require.False(t, isValid)
}

func TestStepOfTheWallClockVoidsEarlierPromises(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	var renewedExpiry bootTime
	c.waitUntil("a leader with a lease sees the step", func() (hadLease bool) {
		c.waitForLeader(fiveVoters...).inspect(func(r *replica) {
			if hadLease = r.isLeader() && r.leaseExpiry > r.loop.clock; hadLease {
				r.loop.wallOffset -= testTimeout
				r.loop.readClocks()
				r.renewOwnLease()
				renewedExpiry = r.leaseExpiry
			}
		})
		return hadLease
	})
	require.Zero(t, renewedExpiry)
	c.waitUntil("the leader has a lease again", func() bool {
		_, isValid := c.waitForLeader(fiveVoters...).group.Load().getLease()
		return isValid
	})
}
