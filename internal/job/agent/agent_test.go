package agent

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

type allocatorFixture struct {
	allocator
	jobs    map[string]*jobState
	running map[*jobState][]*attempt
}

func newAllocatorFixture(coreCount uint64) *allocatorFixture {
	return &allocatorFixture{allocator{capacity: Resources{coreCount * 1000, 4 << 30, 100 << 30}, usedByUser: map[uint64]Resources{}}, map[string]*jobState{}, map[*jobState][]*attempt{}}
}

func (f *allocatorFixture) addJob(ownerID uint64, limits *jobpb.Limits) *jobState {
	j := &jobState{plan: &jobpb.Plan{OwnerId: ownerID, Limits: limits}, queue: slices.Repeat([]*attempt{{}}, 1000)}
	f.jobs[fmt.Sprint(len(f.jobs))] = j
	return j
}

func (f *allocatorFixture) admitAll() {
	for j := f.chooseJob(f.jobs); j != nil; j = f.chooseJob(f.jobs) {
		j.queue = j.queue[1:]
		t := &attempt{job: j}
		f.acquireForAttempt(t)
		f.running[j] = append(f.running[j], t)
	}
}

// finishTask ends the job's newest task.
func (f *allocatorFixture) finishTask(j *jobState) {
	last := len(f.running[j]) - 1
	f.releaseForAttempt(f.running[j][last])
	f.running[j] = f.running[j][:last]
	f.admitAll()
}

func TestOnlyGivenLimitsAreReserved(t *testing.T) {
	for expected, limits := range map[int]*jobpb.Limits{8: {}, 80: {Millicores: 100}, 4: {MemoryBytes: 1 << 30}, 2: {DiskBytes: 40 << 30}} {
		f := newAllocatorFixture(8)
		j := f.addJob(1, limits)
		f.admitAll()
		require.Equal(t, expected, j.runningCount)
	}
}

func TestJobKeepsItsSlotDuringItsTurn(t *testing.T) {
	f := newAllocatorFixture(1)
	limits := &jobpb.Limits{Millicores: 1000}
	first := f.addJob(1, limits)
	f.admitAll()
	second := f.addJob(2, limits)
	first.turnEnd = time.Now().Add(time.Hour)
	f.finishTask(first)
	require.Equal(t, []int{1, 0}, []int{first.runningCount, second.runningCount})
	first.turnEnd = time.Time{}
	f.finishTask(first)
	require.Equal(t, []int{0, 1}, []int{first.runningCount, second.runningCount})
}

func TestSharesAreEqualByUserNotByJob(t *testing.T) {
	f := newAllocatorFixture(12)
	first, second, third, other := f.addJob(1, nil), f.addJob(1, nil), f.addJob(1, nil), f.addJob(2, nil)
	f.admitAll()
	require.Equal(t, []int{2, 2, 2, 6}, []int{first.runningCount, second.runningCount, third.runningCount, other.runningCount})
}

func TestSmallJobStartsBehindLongTasks(t *testing.T) {
	f := newAllocatorFixture(4)
	long := f.addJob(1, &jobpb.Limits{Millicores: 1000, MemoryBytes: 1 << 30})
	f.admitAll()
	small, reserving := f.addJob(2, nil), f.addJob(3, &jobpb.Limits{Millicores: 1000})
	f.admitAll()
	require.Equal(t, []int{4, 1, 0}, []int{long.runningCount, small.runningCount, reserving.runningCount})
}

func TestLargeReservationDoesNotStarve(t *testing.T) {
	f := newAllocatorFixture(4)
	small := f.addJob(1, &jobpb.Limits{Millicores: 1000})
	f.admitAll()
	large := f.addJob(2, &jobpb.Limits{Millicores: 4000})
	for range 4 {
		f.finishTask(small)
	}
	require.Equal(t, 1, large.runningCount)
}

func newTestSpool(t *testing.T, freeSize uint64) *spool {
	file := &spool{directory: t.TempDir(), getFreeSize: func() uint64 { return freeSize }}
	t.Cleanup(file.remove)
	return file
}

func TestPartitionerKeepsOrderWithinPartitions(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		partitionCount := 2 + random.IntN(9)
		expected := make([]string, partitionCount)
		var input []byte
		for index := range 500 {
			line := []string{"", fmt.Sprint(index), fmt.Sprintf("key%d\t%d\tx", random.IntN(20), index)}[random.IntN(3)]
			key, _, _ := strings.Cut(line, "\t")
			expected[computePartition([]byte(key), partitionCount)] += line + "\n"
			input = append(append(input, line...), '\n')
		}
		input = append(input, "unterminated"...)
		expected[computePartition([]byte("unterminated"), partitionCount)] += "unterminated\n"

		partitions := newPartitioner(partitionCount, newTestSpool(t, math.MaxUint64))
		partitions.runSize = 1 + random.IntN(6000)
		for len(input) > 0 {
			count, err := partitions.Write(input[:1+random.IntN(min(len(input), 40))])
			require.NoError(t, err)
			input = input[count:]
		}
		var output bytes.Buffer
		sizes, err := partitions.writePartitions(&output)
		require.NoError(t, err)
		for index, size := range sizes {
			require.Equal(t, expected[index], string(output.Next(int(size))), "seed %d", seed)
		}
		require.Zero(t, output.Len())
	}
}

func TestPartitionsAreEven(t *testing.T) {
	counts := make([]int, 16)
	for index := range 160_000 {
		counts[computePartition(fmt.Appendf(nil, "chr1:%d", index), len(counts))]++
	}
	for _, count := range counts {
		require.InDelta(t, 10_000, count, 500)
	}
}

func TestPartitionerRefusesAnOverlongLine(t *testing.T) {
	_, err := newPartitioner(2, newTestSpool(t, 0)).Write(make([]byte, maxLineSize+1))
	require.ErrorIs(t, err, errLineTooLong)
}

func TestSpoolLeavesTheStorageReserve(t *testing.T) {
	_, err := newTestSpool(t, 1<<20).Write(make([]byte, 2<<20))
	require.ErrorContains(t, err, "storage reserve")
}

func TestAssetTreeBoundsTheChildrenOfEveryNode(t *testing.T) {
	var tree assetTree
	childCounts, depths := map[rpc.NodeID]int{}, map[rpc.NodeID]int{}
	for node := rpc.NodeID(1); node <= 1000; node++ {
		parent := tree.join(node)
		childCounts[parent]++
		depths[node] = depths[parent] + 1
		require.Less(t, parent, node)
		require.LessOrEqual(t, childCounts[parent], assetFanout)
		require.Equal(t, parent, tree.join(node))
	}
	require.Equal(t, 9, depths[1000])
}

func TestPacingBoundsOnlyLaunchesOfShortTasks(t *testing.T) {
	l := allocator{capacity: Resources{Millicores: 32_000}, usedByUser: map[uint64]Resources{}, launchLimit: computeLaunchLimit(32_000, 6)}
	j := &jobState{plan: &jobpb.Plan{}, queue: []*attempt{{}}, launchSlotCount: 10}
	jobs := map[string]*jobState{"job": j}
	require.Same(t, j, l.chooseJob(jobs))
	j.launchSlotCount++
	require.Nil(t, l.chooseJob(jobs))
	j.recordDuration(time.Second)
	require.Same(t, j, l.chooseJob(jobs))
	j.recordDuration(time.Millisecond)
	require.Nil(t, l.chooseJob(jobs))
}

func TestOverflowIsDeclinedIfOtherJobsOccupyTheNode(t *testing.T) {
	l := allocator{capacity: Resources{Millicores: 2000}, usedByUser: map[uint64]Resources{}}
	j, other := &jobState{plan: &jobpb.Plan{}}, &jobState{plan: &jobpb.Plan{OwnerId: 2}}
	jobs := map[string]*jobState{"job": j, "other": other}
	l.acquire(other)
	require.True(t, l.hasSpareCapacity(j, jobs))
	charge := l.acquire(other)
	require.False(t, l.hasSpareCapacity(j, jobs))
	l.release(other, charge)
	other.queue = []*attempt{{}}
	require.False(t, l.hasSpareCapacity(j, jobs))
}

func TestShortJobStartsWhenLongTasksFillTheHeadroom(t *testing.T) {
	for memoryGiB, expectedCount := range map[uint64]uint64{100: 16, 9: 9} {
		f := newAllocatorFixture(4)
		f.capacity.MemoryBytes = memoryGiB << 30
		for range 20 {
			f.addJob(1, nil)
			f.admitAll()
		}
		f.lastStartAt = time.Now().Add(-stallTimeout)
		f.admitAll()
		require.Equal(t, expectedCount, f.startCount)
	}
}
