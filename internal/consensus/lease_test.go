package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

func (n *testNode) hasLease() bool {
	_, isValid := n.group.Load().getLease()
	return isValid
}

func (c *testCluster) waitForHolder(site string) (holder *testNode) {
	c.t.Helper()
	c.waitUntil("a replica in "+site+" has a lease", func() bool {
		for _, holder = range c.nodes {
			if holder.getSite() == site && holder.hasLease() {
				return true
			}
		}
		return false
	})
	return holder
}

// requireRefusedRead allows for a paused loop, which answers nothing.
func requireRefusedRead(t *testing.T, node *testNode) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	count, err := node.readCounter(ctx, "key")
	require.True(t, rpc.IsTransient(err), "%s answered %d, %v", node.name, count, err)
}

func TestHolderOfEachSiteReadsWithoutRequest(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.waitForPreferredLeader(fiveVoters...)
	for _, site := range c.dataSites {
		c.waitUntil("a read in "+site+" sends no request", func() bool {
			holder, count := c.waitForHolder(site), c.write("witness-1", "key", Majority)
			var before, after uint64
			holder.inspect(func(r *replica) { before = r.lastReadID })
			require.Equal(t, count, c.read(holder.name, "key"))
			holder.inspect(func(r *replica) { after = r.lastReadID })
			return before == after && c.nodes[site+"-1"].getStatus().LeaseHolder == holder.id && c.nodes[site+"-2"].getStatus().LeaseHolder == holder.id
		})
	}
}

func TestHolderThatMissesWriteRefusesReads(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		for _, fault := range []string{"paused", "isolated", "isolated while all others restart"} {
			t.Run(role+" "+fault, func(t *testing.T) {
				c := startTestCluster(t, fiveVoters, false)
				site := c.waitForPreferredLeader(fiveVoters...).getSite()
				if role == "follower" {
					site = getOtherDataSite(site)
				}
				c.write("witness-1", "key", AllSites)
				holder, resume := c.waitForHolder(site), c.Heal
				switch others := excludeNames(fiveVoters, holder.name); fault {
				case "paused":
					resume = pauseLoop(t, holder)
				case "isolated":
					c.Partition([2]string{site, getOtherDataSite(site)}, [2]string{site, "witness"})
				default:
					holder.transport.Close()
					c.crash(others...)
					c.start(others...)
					resume = nil
				}
				count := c.write("witness-1", "key", Majority)
				requireRefusedRead(t, holder)
				if resume != nil {
					resume()
					require.GreaterOrEqual(t, c.read(holder.name, "key"), count)
				}
			})
		}
	}
}

func TestRestartedOrRemovedHolderHasNoLease(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	site := getOtherDataSite(leader.getSite())
	holder := c.waitForHolder(site)
	c.crash(holder.name)
	c.start(holder.name)
	require.False(t, holder.hasLease())
	count := c.write(leader.name, "key", AllSites)
	require.GreaterOrEqual(t, c.read(holder.name, "key"), count)

	stopLoad := c.startLoad(fiveVoters)
	holder = c.waitForHolder(site)
	c.setReplicas(excludeNames(fiveVoters, holder.name)...)
	// Until the leader has applied the removal, the holder receives the writes and may answer.
	c.waitForVoters(excludeNames(fiveVoters, holder.name)...)
	c.write("witness-1", "key", AllSites)
	requireRefusedRead(t, holder)
	c.waitUntil("the other replica of the site has the lease", func() bool { return c.waitForHolder(site) != holder })
	c.setReplicas(fiveVoters...)
	stopLoad()
}

func TestCloseReturnsLease(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	holder := c.waitForHolder(getOtherDataSite(leader.getSite()))
	require.NoError(t, holder.host.Close())
	// An expiry would leave the deadline as it is.
	c.waitUntil("the leader has the lease back", func() (isReturned bool) {
		leader.inspect(func(r *replica) { isReturned = r.getPeer(holder.id).grantDeadline == 0 })
		return isReturned
	})
}

func TestLeadershipTransfersStayLinearizable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, fiveVoters)
	c.start(fiveVoters...)
	c.SetRoundTrip(10 * time.Millisecond)
	stopLoad := c.startLoad(fiveVoters)
	for _, name := range excludeNames(fiveVoters, "witness-1") {
		c.waitUntil(name+" leads", func() bool {
			c.waitForLeader(fiveVoters...).inspect(func(r *replica) { r.node.TransferLeader(uint64(c.nodes[name].id)) })
			return c.waitForLeader(fiveVoters...) == c.nodes[name]
		})
		time.Sleep(LeaseDuration)
	}
	stopLoad()
}

func TestLeaseReadWaitsOnlyForItsKeys(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	node := c.waitForLeader(threeVoters...)
	pauseLoop(t, node)
	g, data := node.group.Load(), make([]byte, commandHeaderBytes)
	encodeCommandHeader(data, 1, 1)
	g.mutex.Lock()
	g.lease = leaseView{expiry: wait.ReadBootClock() + time.Hour, wallExpiry: readWallClock() + time.Hour, term: 2, appliedIndex: g.status.AppliedIndex, unapplied: []*raftpb.Entry{{Data: appendField(data, []byte("key=x"))}}}
	g.mutex.Unlock()
	for _, key := range []string{"ke", "key\x00", "other"} {
		require.Zero(t, c.read(node.name, key))
	}
	requireRefusedRead(t, node)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, g.ReadSpans(ctx, func(*pebble.DB) ([]Span, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.lease.expiry = wait.ReadBootClock()
		return nil, nil
	}), context.DeadlineExceeded, "the lease expired during the view")
}

// passTime advances the boot clock of a script.
func (s scriptedPeers) passTime(duration time.Duration) {
	s.loop.clock += duration
	s.advance()
}

func TestCommitWaitsForHolderUntilExpiry(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		for range 3 {
			for i := range s.ids {
				reply := &consensuspb.LeaseReply{Term: 2, EchoedClock: int64(s.loop.clock)}
				if i == westPeer {
					reply.RequestClock = int64(s.loop.clock)
				}
				s.deliver(i, &consensuspb.Envelope{LeaseReply: reply})
			}
			s.passTime(time.Millisecond)
			s.offerLeases()
		}
		grant := s.getPeer(s.ids[westPeer]).envelope.LeaseOffer
		assert.Equal(t, LeaseDuration-time.Millisecond, time.Duration(grant.DurationNs))
		s.acknowledge(2, eastPeer, otherWestPeer, witnessPeer)
		s.deliver(westPeer, &consensuspb.Envelope{LeaseReply: &consensuspb.LeaseReply{Term: 2, ReleaseClock: grant.RequestClock - 1}})
		s.passTime(LeaseDuration)
		assert.EqualValues(t, 1, s.log.commit, "the release was older than the grant")
		s.passTime(driftMargin)
		assert.EqualValues(t, 2, s.log.commit)
	})
}

func TestNewLeaderHonoursPromises(t *testing.T) {
	for name, endLease := range map[string]func(s scriptedPeers){
		"expiry":   func(s scriptedPeers) { s.passTime(time.Millisecond) },
		"new term": func(s scriptedPeers) { s.deliver(westPeer, &consensuspb.Envelope{Term: 2}) },
	} {
		runScript(t, func(s scriptedPeers) {
			s.passTime(promiseDuration)
			s.campaign()
			s.deliver(witnessPeer, &consensuspb.Envelope{Promises: []*consensuspb.Promise{{Holder: uint32(s.ids[westPeer]), RemainingNs: int64(time.Second)}}})
			for _, peerIndex := range []int{eastPeer, otherWestPeer, witnessPeer} {
				s.deliverMessage(peerIndex, raftpb.MsgVoteResp, &consensuspb.Message{Term: 2})
			}
			s.acknowledge(2, eastPeer, otherWestPeer, witnessPeer)
			s.passTime(time.Second - time.Millisecond)
			assert.EqualValues(t, 1, s.log.commit, name)
			endLease(s)
			assert.EqualValues(t, 2, s.log.commit, name)
		})
	}
}

func TestFollowerUsesOnlyValidGrants(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.follow()
		s.passTime(promiseDuration)
		request := int64(s.loop.clock)
		offer := func(index uint64, epoch uint32) {
			s.deliver(westPeer, &consensuspb.Envelope{EchoedEpoch: epoch, LeaseOffer: &consensuspb.LeaseOffer{
				Term: 2, Holders: []uint32{uint32(s.ids[westPeer]), uint32(s.self)}, RequestClock: request, DurationNs: int64(LeaseDuration), Index: index,
			}})
		}
		offer(3, 0)
		assert.Zero(t, s.group.lease.expiry, "the log lacks the grant's index")
		offer(2, s.getPeer(s.ids[westPeer]).epoch-1)
		assert.Zero(t, s.group.lease.expiry, "the grant may be for another incarnation")
		s.passTime(time.Millisecond)
		offer(2, 0)
		assert.Equal(t, bootTime(request)+LeaseDuration, s.group.lease.expiry)
		s.returnLease()
		offer(2, 0)
		assert.Zero(t, s.group.lease.expiry, "the request preceded the release")
		request = int64(s.loop.clock) + 1
		offer(2, 0)
		assert.NotZero(t, s.group.lease.expiry)

		s.deliverMessage(eastPeer, raftpb.MsgVote, &consensuspb.Message{Term: 3, LogTerm: 2, Index: 2, Context: []byte("CampaignTransfer")})
		assert.Zero(t, s.group.lease.expiry, "a later term")
		s.sendMessage(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), To: new(uint64(s.ids[eastPeer]))})
		assert.Equal(t, []*consensuspb.Promise{{Holder: uint32(s.ids[westPeer]), RemainingNs: int64(promiseDuration)}}, s.getPeer(s.ids[eastPeer]).envelope.Promises)
	})
}

// A replica that took itself for a peer would grant itself a lease and never acknowledge it.
func TestOwnReadRequestForwardedBackAddsNoPeer(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		s.deliverMessage(westPeer, raftpb.MsgReadIndex, &consensuspb.Message{Origin: uint32(s.self), Entries: []*consensuspb.Entry{{Data: []byte("own")}}})
		assert.Nil(t, s.peers[s.self])
	})
}

func TestHolderRegainsLeaseAfterRebootResetsItsClock(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForPreferredLeader(threeVoters...)
	holder := c.waitForHolder(getOtherDataSite(leader.getSite()))
	c.crash(holder.name)
	// All nodes of a test share one boot clock, so the earlier boot is given a longer uptime.
	leader.inspect(func(r *replica) { r.getPeer(holder.id).grantedRequest += 24 * time.Hour })
	c.start(holder.name)
	c.waitUntil("the rebooted replica has a lease", holder.hasLease)
}
