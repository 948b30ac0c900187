package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/counter"
)

const (
	benchmarkKeyBytes     = 50
	benchmarkCommandBytes = 250
	benchmarkDuration     = 4 * time.Second
	benchmarkRoundTrip    = 20 * time.Millisecond
)

// recordMachine stores each command as a key and a value.
type recordMachine struct{ counterMachine }

func (recordMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	return nil, batch.Set(command[:benchmarkKeyBytes], command[benchmarkKeyBytes:], nil)
}

// benchmarkCluster is five hosts on the real file system, with 20 ms between sites.
type benchmarkCluster struct {
	*testCluster
	// groups is indexed by group ID, and then as fiveVoters.
	groups [][]*Group
}

func startBenchmarkCluster(b *testing.B, groupCount int) benchmarkCluster {
	directory := b.TempDir()
	c := benchmarkCluster{newTestCluster(b, fiveVoters), make([][]*Group, groupCount)}
	c.SetRoundTrip(benchmarkRoundTrip)
	for _, name := range fiveVoters {
		node := &testNode{name: name}
		node.transport = c.AddNode(name, node.getSite())
		b.Cleanup(func() { assert.NoError(b, node.host.Close()) })
		var err error
		node.host, err = OpenHost(Config{Directory: directory + "/" + name, Transport: node.transport, DataSites: func() []string { return c.dataSites }, Logger: newTestLogger(name)})
		require.NoError(b, err)
		for id := range c.groups {
			group, err := node.host.StartGroup(GroupConfig{ID: GroupID(id), InitialVoters: c.initialVoters, StateMachine: recordMachine{}})
			require.NoError(b, err)
			c.groups[id] = append(c.groups[id], group)
		}
	}
	for _, replicas := range c.groups {
		c.waitUntil("the preferred replica leads", func() (isPreferred bool) {
			r := replicas[0].replica
			r.loop.call(func() { isPreferred = r.status.Leader == r.rankVoters()[0] && r.log.appliedIndex > initialEntry.index })
			return isPreferred
		})
	}
	return c
}

func buildRecordCommand() []byte {
	command := []byte{'k'}
	for len(command) < benchmarkCommandBytes {
		command = binary.LittleEndian.AppendUint64(command, rand.Uint64())
	}
	return command[:benchmarkCommandBytes]
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1e3, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// BenchmarkPropose sends AllSites proposals, open loop, to the lease holders of all groups, as routers do.
// The costs are those of the five hosts, and the CPU time includes the link emulator and the load. Run it with -benchtime 1x.
func BenchmarkPropose(b *testing.B) {
	for _, groupCount := range []int{1, 8} {
		for _, rate := range []int{500, 4_000, 30_000} {
			b.Run(fmt.Sprintf("groups=%d/rate=%d", groupCount, rate), func(b *testing.B) {
				measureProposals(b, startBenchmarkCluster(b, groupCount), rate, benchmarkDuration)
			})
		}
	}
}

// listHolders waits until each group has a lease holder in each data site.
func (c benchmarkCluster) listHolders() (holders []*Group) {
	c.waitUntil("each site has a lease holder", func() bool {
		holders = slices.DeleteFunc(slices.Concat(c.groups...), func(g *Group) bool {
			_, hasLease := g.getLease()
			return !hasLease
		})
		return len(holders) == 2*len(c.groups)
	})
	return holders
}

func measureProposals(b *testing.B, c benchmarkCluster, rate int, duration time.Duration) {
	holders, latencies := c.listHolders(), make([]time.Duration, rate*int(duration/time.Second))
	startTime, startCPU, startCounts := time.Now(), getCPUTime(b), counter.ReadAll()
	var requests sync.WaitGroup
	for i := range latencies {
		scheduled := startTime.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduled))
		requests.Go(func() {
			if _, err := holders[rand.N(len(holders))].Propose(b.Context(), buildRecordCommand(), AllSites); err != nil {
				b.Error(err)
			}
			latencies[i] = time.Since(scheduled)
		})
	}
	requests.Wait()
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(len(latencies)), "cpu-µs/command")
	for _, name := range []string{"rpc_socket_writes", "raft_log_frames", "raft_apply_batches"} {
		b.ReportMetric(float64(counter.Get(name).Load()-startCounts[name])/float64(len(latencies)), name+"/command")
	}
	reportLatencies(b, "latency", latencies)
}

// BenchmarkIdle reports the CPU use of a host with 17 idle groups, including its share of the link emulator.
func BenchmarkIdle(b *testing.B) {
	startBenchmarkCluster(b, 17)
	startCPU := getCPUTime(b)
	time.Sleep(benchmarkDuration)
	b.ReportMetric(100*(getCPUTime(b)-startCPU).Seconds()/benchmarkDuration.Seconds()/float64(len(fiveVoters)), "%core/host")
}

// BenchmarkFailover reports the time from the loss of a leader to the confirmation of a write sent just after it.
func BenchmarkFailover(b *testing.B) {
	c := startBenchmarkCluster(b, 64)
	c.listHolders()
	lost := c.groups[0][0]
	var survivors []*Group
	for _, replicas := range c.groups {
		if replicas[0].GetStatus().Leader == lost.host.self.ID {
			survivors = append(survivors, replicas[1])
		}
	}
	lost.host.config.Transport.Close()
	startTime, latencies := time.Now(), make([]time.Duration, len(survivors))
	var requests sync.WaitGroup
	for i, group := range survivors {
		requests.Go(func() {
			_, err := group.Propose(b.Context(), buildRecordCommand(), AllSites)
			assert.NoError(b, err)
			latencies[i] = time.Since(startTime)
		})
	}
	requests.Wait()
	reportLatencies(b, "stall", latencies)
}
