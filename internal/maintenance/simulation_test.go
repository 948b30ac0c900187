package maintenance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	simulatedNodesPerSite = 4
	simulatedKeyCount     = 3
)

var simulatedSites = []string{"east", "west"}

// simulation runs planners, collectors and writers against a real shard. Each actor is a chain of events that the
// seed delays and reorders, so an actor is a leader that was paused with a plan, a delete or a proposal in hand.
type simulation struct {
	t        *testing.T
	random   *rand.Rand
	database *pebble.DB
	machine  *shard.Machine
	index    uint64

	topology      topology
	copiesPerSite int
	lastWriter    uint64
	// disks holds the stored copies.
	disks  map[storedCopy]bool
	events []func()
}

type storedCopy struct {
	node   uint32
	writer uint64
}

func convertCopy(stored *blobpb.Copy) storedCopy { return storedCopy{stored.Node, stored.Id.Writer} }

func newSimulation(t *testing.T, seed uint64) *simulation {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), database: database, machine: shard.NewMachine(0),
		topology: newTopology(simulatedNodesPerSite), copiesPerSite: 1, disks: map[storedCopy]bool{},
	}
	require.NoError(t, s.machine.Load(database))
	return s
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// newTopology numbers the nodes from 1, east first.
func newTopology(nodesPerSite int) topology {
	t := topology{dataSites: simulatedSites, nodes: map[rpc.NodeID]nodeState{}}
	for index := range 2 * nodesPerSite {
		t.nodes[rpc.NodeID(index+1)] = nodeState{site: simulatedSites[index/nodesPerSite], live: true}
	}
	return t
}

// openTicket returns the only ticket of a new writer.
func (s *simulation) openTicket() *blobpb.WriteID {
	s.lastWriter++
	return &blobpb.WriteID{Writer: s.lastWriter, Sequence: 1}
}

func (s *simulation) applyMutation(ticket *blobpb.WriteID, mutation *metadatapb.Mutation) {
	mutation.Writer, mutation.Sequence = ticket.Writer, ticket.Sequence
	encoded, err := mutation.MarshalVT()
	require.NoError(s.t, err)
	command, err := (&metadatapb.Command{
		Version: shard.FormatVersion, Writer: ticket.Writer, Mutations: [][]byte{encoded},
		Progress: &metadatapb.Progress{Revision: 1, Mark: 2, OpenDistances: []uint64{1}},
	}).MarshalVT()
	require.NoError(s.t, err)
	batch := s.database.NewIndexedBatch()
	s.index++
	_, err = s.machine.Apply(batch, s.index, command)
	require.NoError(s.t, err)
	require.NoError(s.t, s.machine.FinishBatch(batch))
	require.NoError(s.t, batch.Commit(pebble.NoSync))
}

func (s *simulation) runQuery(query *metadatapb.Query) *metadatapb.Answer {
	answer, _, err := s.machine.RunQuery(s.t.Context(), s.database, query)
	require.NoError(s.t, err)
	return answer
}

func (s *simulation) listRecords() []*metadatapb.BlobRecord {
	return s.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}}).Blobs
}

// schedule runs event later, and sometimes twice or never.
func (s *simulation) schedule(event func()) {
	for range []int{0, 1, 1, 1, 1, 1, 1, 2}[s.random.IntN(8)] {
		s.events = append(s.events, event)
	}
}

func (s *simulation) storeCopy(t topology, site string, ticket *blobpb.WriteID, copies []*blobpb.Copy) *blobpb.Copy {
	for _, index := range s.random.Perm(len(t.nodes)) {
		node := rpc.NodeID(index + 1)
		if state := t.nodes[node]; state.site == site && !state.leaving && !slices.Contains(listNodes(copies), node) {
			added := &blobpb.Copy{Node: uint32(node), Id: ticket}
			s.disks[convertCopy(added)] = true
			return added
		}
	}
	return nil
}

func (s *simulation) startWriter() {
	ticket := s.openTicket()
	stored := &blobpb.Blob{Id: ticket, Size: 1}
	for _, site := range simulatedSites {
		stored.Copies = append(stored.Copies, s.storeCopy(newTopology(simulatedNodesPerSite), site, ticket, nil))
	}
	put := &metadatapb.PutObject{Object: &metadatapb.Object{Key: fmt.Sprint(s.random.IntN(simulatedKeyCount)), Blob: stored}}
	s.schedule(func() {
		s.applyMutation(ticket, &metadatapb.Mutation{Bucket: &metadatapb.BucketRef{Id: 2, Generation: 1}, Operation: &metadatapb.Mutation_PutObject{PutObject: put}})
	})
}

// startPlanner plans one step for each blob. Each planner has its own opinion of which nodes are live.
func (s *simulation) startPlanner(isMistaken bool) (stepCount int) {
	t := topology{dataSites: s.topology.dataSites, nodes: maps.Clone(s.topology.nodes)}
	for node := range rpc.NodeID(len(t.nodes)) {
		state := t.nodes[node+1]
		state.live = !isMistaken || s.random.IntN(3) > 0
		t.nodes[node+1] = state
	}
	for _, record := range s.listRecords() {
		next, ticket := planStep(t, s.copiesPerSite, record.Blob.Copies), s.openTicket()
		if next.isEmpty() {
			continue
		}
		change := &metadatapb.ChangeCopy{Blob: record.Blob, Remove: next.remove}
		if next.addSite != "" {
			added := s.storeCopy(t, next.addSite, ticket, record.Blob.Copies)
			if added == nil {
				continue
			}
			change.AddNode = added.Node
		}
		stepCount++
		s.schedule(func() {
			s.applyMutation(ticket, &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeCopy{ChangeCopy: change}})
		})
	}
	return stepCount
}

func (s *simulation) startCollector() {
	nodes := &metadatapb.NodeList{}
	for node := range uint32(len(s.topology.nodes)) {
		nodes.Nodes = append(nodes.Nodes, node+1)
	}
	for _, queued := range s.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanGarbage{ScanGarbage: nodes}}).Copies {
		s.schedule(func() {
			delete(s.disks, convertCopy(queued))
			s.schedule(func() {
				list := &metadatapb.CopyList{Copies: []*blobpb.Copy{queued}}
				s.applyMutation(s.openTicket(), &metadatapb.Mutation{Operation: &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: list}})
			})
		})
	}
}

func (s *simulation) expireWriter(writer uint64) {
	s.applyMutation(s.openTicket(), &metadatapb.Mutation{Operation: &metadatapb.Mutation_ExpireWriter{ExpireWriter: writer}})
}

func (s *simulation) startSweep() {
	list := &metadatapb.CopyList{}
	for stored := range s.disks {
		list.Copies = append(list.Copies, &blobpb.Copy{Node: stored.node, Id: &blobpb.WriteID{Writer: stored.writer, Sequence: 1}})
	}
	statuses := s.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ClassifyCopies{ClassifyCopies: list}}).CopyStatuses
	s.schedule(func() {
		for index, status := range statuses {
			if status == metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE {
				delete(s.disks, convertCopy(list.Copies[index]))
			}
		}
	})
}

// drainOneNodePerSite makes random nodes leave, and all others active.
func (s *simulation) drainOneNodePerSite() {
	s.topology = newTopology(simulatedNodesPerSite)
	for siteIndex, site := range simulatedSites {
		s.topology.nodes[rpc.NodeID(siteIndex*simulatedNodesPerSite+s.random.IntN(simulatedNodesPerSite)+1)] = nodeState{site: site, live: true, leaving: true}
	}
}

func (s *simulation) runEvent() {
	index := s.random.IntN(len(s.events))
	event := s.events[index]
	s.events = slices.Delete(s.events, index, index+1)
	event()
	for _, record := range s.listRecords() {
		sites := map[string]bool{}
		for _, stored := range record.Blob.Copies {
			require.True(s.t, s.disks[convertCopy(stored)], "a referenced copy was deleted")
			sites[s.topology.getHolder(stored).site] = true
		}
		require.Len(s.t, sites, 2, "a site has lost its last copy")
	}
}

func (s *simulation) runAllEvents() {
	for len(s.events) > 0 {
		s.runEvent()
	}
}

func TestConcurrentPlannersAndCollectorsKeepACopyInEachSite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t, seed)
			for range 600 {
				switch choice := s.random.IntN(100); {
				case choice < 2:
					s.startWriter()
				case choice < 5:
					s.copiesPerSite = 3 - s.copiesPerSite
				case choice < 7:
					s.drainOneNodePerSite()
				case choice < 20:
					s.startPlanner(true)
				case choice < 23:
					s.startCollector()
				case choice < 26:
					s.startSweep()
				case choice < 29:
					s.expireWriter(s.lastWriter + 1 - s.random.Uint64N(min(s.lastWriter+1, 8)))
				case len(s.events) > 0:
					s.runEvent()
				}
			}
			s.runAllEvents()
			for round := 0; s.startPlanner(false) > 0; round++ {
				require.Less(t, round, 30, "the placement does not converge")
				s.runAllEvents()
			}
			for _, stored := range slices.Collect(maps.Keys(s.disks)) {
				s.expireWriter(stored.writer)
			}
			for range 10 {
				s.startSweep()
			}
			s.runAllEvents()
			records := s.listRecords()
			require.Len(t, s.disks, len(records)*2*s.copiesPerSite)
			for _, record := range records {
				for _, stored := range record.Blob.Copies {
					require.False(t, s.topology.getHolder(stored).leaving)
				}
			}
		})
	}
}

func TestOnlyAFewDownNodesAreLost(t *testing.T) {
	const delay = time.Minute
	detector, now := lossDetector{delay: delay}, time.Now()
	countLostNodes := func(downCount int, downDuration time.Duration) (lostCount int) {
		nodes := newTopology(600)
		for node := range rpc.NodeID(downCount) {
			nodes.nodes[node+1] = nodeState{site: "east", downDuration: downDuration}
		}
		detector.markLostNodes(nodes, now)
		for _, state := range nodes.nodes {
			if state.leaving {
				lostCount++
			}
		}
		return lostCount
	}
	require.Zero(t, countLostNodes(1, delay-1))
	require.Equal(t, 30, countLostNodes(30, delay))
	require.Zero(t, countLostNodes(31, outageDelayFactor*delay-1))
	require.Equal(t, 31, countLostNodes(31, outageDelayFactor*delay))
	require.Zero(t, countLostNodes(600, time.Hour))
	now = now.Add(delay - 1)
	require.Zero(t, countLostNodes(5, time.Hour), "the slowest nodes are still returning")
	now = now.Add(1)
	require.Equal(t, 5, countLostNodes(5, time.Hour))
	detector.delay = 36500 * 24 * time.Hour
	require.Zero(t, countLostNodes(5, time.Hour), "the longer delay of an outage must not overflow")
}

func TestRebalancingConvergesOnLaggingHeartbeats(t *testing.T) {
	const roundBytes = 1 << 30
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		site := make([]nodeSpace, 20+random.IntN(40))
		for index := range site {
			site[index] = nodeSpace{id: rpc.NodeID(index), capacityBytes: float64(1+random.IntN(3)) * (100 << 30)}
			if index > 2 {
				site[index].storedBytes = site[index].capacityBytes * (0.48 + 0.04*random.Float64())
			}
		}
		reported := slices.Clone(site)
		for round, moved := 0, true; moved; round++ {
			require.Less(t, round, 1000, "seed %d", seed)
			before := slices.Clone(site)
			moved = false
			for index := range site {
				receivers, byteCount := planRebalance(site[index].id, reported, 1<<30, roundBytes)
				for _, receiver := range receivers {
					require.Less(t, int(receiver), 3, "an old node receives copies")
					site[receiver].storedBytes += byteCount / float64(len(receivers))
					site[index].storedBytes -= byteCount / float64(len(receivers))
					moved = true
				}
			}
			for index := range site {
				require.LessOrEqual(t, site[index].storedBytes-before[index].storedBytes, 1.001*roundBytes)
			}
			reported = before
		}
		for _, node := range site {
			require.InDelta(t, 0.42, node.storedBytes/node.capacityBytes, 0.12, "seed %d", seed)
		}
	}
}

func TestRebalancingLeavesABlobThatWouldOnlyMoveTheImbalance(t *testing.T) {
	site := []nodeSpace{{1, 41e9, 1e12}, {2, 0, 1e12}, {3, 0, 100e12}}
	require.False(t, reducesImbalance(site, 1, 2, 40e9))
	require.True(t, reducesImbalance(site, 1, 2, 20e9))
	require.True(t, reducesImbalance(site, 1, 3, 40e9))
}
