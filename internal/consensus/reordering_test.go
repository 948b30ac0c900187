package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// reorderPackets makes the node take one packet in four late, as after a change between the two connections of a pair of hosts.
func (n *testNode) reorderPackets() {
	loop := n.host.loop
	packetMethod.HandleInline(n.transport, func(from rpc.NodeID, packet *consensuspb.Packet, reply func(*rpc.Empty, error)) {
		if rand.IntN(4) > 0 {
			loop.receivePacket(from, packet, reply)
		} else {
			time.AfterFunc(rand.N(3*heartbeatInterval), func() { loop.receivePacket(from, packet, reply) })
		}
	})
}

func TestReorderedPacketsKeepTheHistoryLinearizable(t *testing.T) {
	c := startTestCluster(t, fiveVoters, true)
	for _, node := range c.nodes {
		node.reorderPackets()
	}
	stopLoad := c.startLoad(fiveVoters)
	waitForWrites := func() {
		count := c.read("east-1", "load")
		c.waitUntil("the load has advanced", func() bool { return c.read("west-1", "load") > count+20 })
	}
	for _, name := range []string{c.waitForLeader(fiveVoters...).name, "east-1"} {
		waitForWrites()
		c.crash(name)
		c.start(name)
		c.nodes[name].reorderPackets()
	}
	waitForWrites()
	stopLoad()
	c.requireEqualState(fiveVoters...)
}

// The proposer resends a batch once a later one is applied, so the leader must not append it after that one.
func TestProposalOfAnotherIncarnationDoesNotAdmitAnOvertakenOne(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	var sequences []uint64
	c.waitUntil("a leader has taken the proposals", func() bool {
		c.waitForLeader(threeVoters...).inspect(func(r *replica) {
			if !r.canAppend() {
				return
			}
			const previous, current = 1, 2
			queuedCount := len(r.appendQueue)
			for _, batch := range [][2]uint64{{current, 2}, {previous, 70}, {current, 1}, {current, 3}} {
				data := make([]byte, commandHeaderBytes)
				encodeCommandHeader(data, batch[0], batch[1])
				r.receiveProposals(r.getPeer(c.nodes["witness-1"].id), []*consensuspb.Proposal{{Term: r.status.Term, Data: data}})
			}
			for _, entry := range r.appendQueue[queuedCount:] {
				_, sequence, _ := decodeCommandHeader(entry.Data)
				sequences = append(sequences, sequence)
			}
		})
		return sequences != nil
	})
	require.Equal(t, []uint64{2, 70, 3}, sequences)
}
