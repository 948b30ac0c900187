package scheduler

// The collector misses the cache for each object that it marks. So listed tasks share their allocations, and are charged
// to the memory budget until the last of them has finished. See journal/scheduler-cpu.md.

import (
	"slices"

	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

// maxChunkTaskCount is small, because one slow task retains its chunk.
const maxChunkTaskCount = 64

// taskChunk accounts for the tasks of one allocation.
type taskChunk struct {
	unfinishedCount int
	finishedSize    int64
}

// appendEncodedTasks appends what newTask and newTaskSpec would make of the decoded tasks.
func appendEncodedTasks(listed []*task, encodedTasks []jobplan.EncodedTask) []*task {
	for chunkTasks := range slices.Chunk(encodedTasks, maxChunkTaskCount) {
		payloadSize := 0
		for index := range chunkTasks {
			payloadSize += chunkTasks[index].GetEncodedSize()
		}
		chunk, tasks, payloads := &taskChunk{unfinishedCount: len(chunkTasks)}, make([]task, len(chunkTasks)), make([]byte, 0, payloadSize)
		for index := range chunkTasks {
			t, encoded := &tasks[index], &chunkTasks[index]
			payloads = encoded.AppendTask(payloads[len(payloads):])
			t.payload, t.holders, t.size, t.shard = slices.Clip(payloads), t.holderStorage[:encoded.CopyCount], encoded.Size, encoded.Shard
			for index := range t.holders {
				t.setHolder(index, encoded.Nodes[index], encoded.Checksum)
			}
			t.chunk, listed = chunk, append(listed, t)
		}
	}
	return listed
}

// releaseMemory returns the bytes that the end of t frees. A queue may still hold t.
func (t *task) releaseMemory() (size int64) {
	size = t.estimateSize()
	t.payload, t.failure, t.state = nil, nil, taskFinished
	chunk := t.chunk
	if chunk == nil {
		return size
	}
	chunk.finishedSize += size
	if chunk.unfinishedCount--; chunk.unfinishedCount > 0 {
		return 0
	}
	return chunk.finishedSize
}
