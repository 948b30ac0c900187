package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// listGarbage returns the queued copies on nodes, or on all nodes that the tests use.
func (r *testReplica) listGarbage(nodes ...uint32) (copies []*blobpb.Copy) {
	if nodes == nil {
		for node := range uint32(16) {
			nodes = append(nodes, node)
		}
	}
	scan := &metadatapb.Query_ScanGarbage{ScanGarbage: &metadatapb.NodeList{Nodes: nodes}}
	for _, page := range r.runQuery(&metadatapb.Query{Limit: 1000, Operation: scan}) {
		copies = append(copies, page.Copies...)
	}
	return copies
}

// queueCopies queues count copies on node, as a rejected write does.
func (f *attemptFixture) queueCopies(node uint32, count int) (copies []*blobpb.Copy) {
	for range count {
		f.sequence++
		id := &blobpb.WriteID{Shard: testShard, Writer: testWriter, Sequence: f.sequence}
		copies = append(copies, &blobpb.Copy{Node: node, Id: id})
	}
	f.changeMachine(func(m *Machine) { m.queueGarbage(copies) })
	return copies
}

func (f *attemptFixture) changeMachine(change func(*Machine)) {
	f.machine.reader, f.machine.batch = f.batch, f.batch
	change(f.machine)
	require.NoError(f.t, f.machine.err)
	f.restartMachine()
}

func (f *attemptFixture) acknowledgeCopies(copies []*blobpb.Copy) {
	f.changeMachine(func(m *Machine) { m.acknowledgeGarbage(copies) })
}

func TestGarbageQueueHasEachCopyUntilItIsAcknowledged(t *testing.T) {
	f, random, expected := newFixtureOfVersion(t, format.Version3), rand.New(rand.NewPCG(1, 2)), map[garbageKey]bool{}
	for step := range 300 {
		if step == 20 {
			f.version = format.Version4
			f.sendCommand(&metadatapb.Command{})
		}
		for _, queued := range f.queueCopies(1+random.Uint32N(3), random.IntN(3*garbageChunkLength)) {
			expected[makeGarbageKey(queued)] = true
		}
		// One node is down, and the collector stops within a page. Its acknowledgement may be resent.
		page := f.listGarbage([][]uint32{{1, 2}, {1, 3}, {2, 3}}[random.IntN(3)]...)
		page = page[:random.IntN(len(page)+1)]
		for range 1 + random.IntN(2) {
			f.acknowledgeCopies(page)
		}
		for _, deleted := range page {
			delete(expected, makeGarbageKey(deleted))
		}
		var actual []garbageKey
		for _, queued := range f.listGarbage() {
			actual = append(actual, makeGarbageKey(queued))
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), actual, "step %d", step)
	}
	f.acknowledgeCopies(f.listGarbage())
	require.Empty(t, f.dumpRows(tableGarbage, tableGarbage))
	require.Len(t, f.dumpRows(tableGarbageLog, tableGarbageLog), 1, "no chunk is left")
}

func TestCopiesOfANodeThatIsDownDoNotBlockTheGarbageLog(t *testing.T) {
	f := newAttemptFixture(t)
	f.queueCopies(1, maxPassedCopyCount+1)
	f.queueCopies(2, 1)
	f.acknowledgeCopies(f.listGarbage(2))
	require.Len(t, f.dumpRows(tableGarbage, tableGarbage), maxPassedCopyCount)
	f.acknowledgeCopies(f.listGarbage(2))
	require.Empty(t, f.listGarbage(2))
	require.Len(t, f.listGarbage(1), maxPassedCopyCount+1)
}
