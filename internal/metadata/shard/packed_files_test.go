package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	firstNodeWriter = 1 << 40
	hiddenBucketID  = 1
)

// fileSource makes the files of tasks on several nodes. Each writer keeps its last openCount tickets open.
type fileSource struct {
	random        *rand.Rand
	lastSequences []uint64
	openCount     uint64
}

func (s *fileSource) newBatch(jobID string, keys []string) *testFileBatch {
	batch, isReported := newFileBatch(), map[int]bool{}
	batch.JobId, batch.StagingBucketId = jobID, hiddenBucketID
	for _, key := range keys {
		node := s.random.IntN(len(s.lastSequences))
		s.lastSequences[node]++
		id := &blobpb.WriteID{Shard: testShard, Writer: firstNodeWriter + uint64(node)*0x9e3779b97f4a7c15, Sequence: s.lastSequences[node]}
		partner := (node + 1 + s.random.IntN(8)) % (len(s.lastSequences) + 9)
		copies := []*blobpb.Copy{{Node: uint32(1 + node), Id: id}, {Node: uint32(1000 + partner), Id: id}}
		origin := &metadatapb.Provenance{JobId: jobID, SubmitterId: 7, InputUrl: "s3://runs/in/" + key, InputVersion: fmt.Sprintf("%x", s.random.Uint64())}
		batch.Files = append(batch.Files, &metadatapb.StagedFile{
			Key: key, Id: metadatapb.FormatFileID(id), Md5: fmt.Appendf(nil, "%016x", s.random.Uint64()), ModifiedUnixMs: 1 + s.random.Int64N(300_000),
			Blob:      &blobpb.Blob{Id: id, Size: 1 + s.random.Int64N(8192), Checksum: s.random.Uint64(), Copies: copies},
			Condition: &metadatapb.Condition{}, Attributes: &metadatapb.Attributes{Provenance: origin}, PlacementEpoch: 1 << 20,
		})
		if !isReported[node] {
			isReported[node], batch.Writers = true, append(batch.Writers, &metadatapb.WriterReport{Shard: testShard, Writer: id.Writer, Node: uint32(1 + node)})
		}
	}
	for _, report := range batch.Writers {
		last := s.lastSequences[report.Node-1]
		report.Progress = &metadatapb.Progress{Revision: last, Mark: last + 1}
		for distance := range min(last, s.openCount) {
			report.Progress.OpenDistances = append(report.Progress.OpenDistances, 1+distance)
		}
	}
	return batch
}

func newReserveMutation(batch *testFileBatch) *metadatapb.Mutation {
	return &metadatapb.Mutation{Bucket: packingBucket, Operation: &metadatapb.Mutation_ReserveFiles{ReserveFiles: batch.encodeFiles()}}
}

func selectFiles(jobID string, files []*metadatapb.StagedFile) *metadatapb.FileBatch {
	batch := newFileBatch()
	batch.JobId, batch.StagingBucketId = jobID, hiddenBucketID
	for _, file := range files {
		batch.Files = append(batch.Files, &metadatapb.StagedFile{Key: file.Key, Id: file.Id})
	}
	return batch.encodeFiles()
}

func newLinkMutation(jobID string, files []*metadatapb.StagedFile) *metadatapb.Mutation {
	return &metadatapb.Mutation{Bucket: packingBucket, Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: selectFiles(jobID, files)}}
}

func newClassification(copies ...*blobpb.Copy) *metadatapb.Query {
	return &metadatapb.Query{Operation: &metadatapb.Query_ClassifyCopies{ClassifyCopies: &metadatapb.CopyList{Copies: copies}}}
}

// fileComparison adds files to a packingComparison. They lie among the jobs' outputs, or under a prefix that the jobs share.
type fileComparison struct {
	*packingComparison
	source           fileSource
	reservedByJob    map[string][]*metadatapb.StagedFile
	files            []*metadatapb.StagedFile
	packedEntryCount int
}

func (c *fileComparison) reserveFiles(id, prefix string) {
	if c.random.IntN(4) > 0 {
		prefix = fmt.Sprint("published/", c.random.IntN(2), "/")
	}
	keys := make([]string, 1+c.random.IntN(c.random.IntN(MaxBatchFileCount)+1))
	for index := range keys {
		keys[index] = formatOutputKey(prefix, c.random.IntN(comparedTaskCount))
	}
	batch := c.source.newBatch(id, keys)
	if reserved := c.reservedByJob[id]; len(reserved) > 0 && c.random.IntN(4) == 0 {
		batch.Files[0] = reserved[c.random.IntN(len(reserved))]
	}
	c.applyMutation(newReserveMutation(batch))
	c.reservedByJob[id], c.files = append(c.reservedByJob[id], batch.Files...), append(c.files, batch.Files...)
}

func (c *fileComparison) takeFiles(id string) []*metadatapb.StagedFile {
	reserved := c.reservedByJob[id]
	count := min(len(reserved), 1+c.random.IntN(MaxBatchFileCount))
	c.reservedByJob[id] = reserved[count:]
	return reserved[:count]
}

func (c *fileComparison) chooseFile() *metadatapb.StagedFile {
	return c.files[max(0, len(c.files)-1-c.random.IntN(600))]
}

func (c *fileComparison) runFileStep() {
	id, prefix := c.chooseJob()
	switch choice := c.random.IntN(100); {
	case choice < 30 || len(c.files) == 0:
		c.reserveFiles(id, prefix)
	case choice < 70:
		count := c.packedCount
		c.applyMutation(newLinkMutation(id, c.takeFiles(id)))
		c.packedEntryCount += min(1, c.packedCount-count)
	case choice < 76:
		c.applyMutation(&metadatapb.Mutation{Bucket: packingBucket, Operation: &metadatapb.Mutation_ReleaseFiles{ReleaseFiles: selectFiles(id, c.takeFiles(id))}})
	case choice < 82:
		c.changeOutputs(id, "published/", c.chooseFile().Key)
	case choice < 85:
		change := &metadatapb.ChangeCopy{Blob: c.chooseFile().Blob, AddNode: 5000}
		c.applyMutation(&metadatapb.Mutation{PlacementEpoch: 1 << 20, Operation: &metadatapb.Mutation_ChangeCopy{ChangeCopy: change}})
	case choice < 86:
		c.applyMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_FencePlacement{FencePlacement: c.index}})
	case choice < 88:
		c.applyMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: int64(c.index) * 1000}})
	default:
		file, reservations := c.chooseFile(), &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_RESERVATIONS}
		c.compareAnswers([]*metadatapb.Query{
			newLookup(file.Key), newListing("published/"), newClassification(file.Blob.Copies...),
			{Operation: &metadatapb.Query_ScanCopies{ScanCopies: file.Blob.Copies[1].Node}},
			{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}},
			{Operation: &metadatapb.Query_SumPublications{SumPublications: id}},
			{Operation: reservations}, {Operation: reservations, ReservingJobId: id},
		}[c.random.IntN(8)])
	}
}

func TestPackingFilesChangesNoOutcomeAnswerOrRow(t *testing.T) {
	packedEntryCount := 0
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := &fileComparison{
			packingComparison: &packingComparison{t: t, random: random, plain: newTestReplica(t), packing: newTestReplica(t)},
			source:            fileSource{random, make([]uint64, 12), 40}, reservedByJob: map[string][]*metadatapb.StagedFile{},
		}
		c.plain.machine.minPackedResultCount = math.MaxInt
		c.resetPacking()
		c.openJob()
		for range 400 {
			if random.IntN(5) < 3 {
				c.runFileStep()
			} else {
				c.runStep()
			}
		}
		id, prefix := c.chooseJob()
		c.reserveFiles(id, prefix)
		link := newLinkMutation(id, c.takeFiles(id))
		link.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 2, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		c.applyMutation(link)
		require.NoError(t, c.packing.machine.NormalizeRows(c.packing.batch))
		c.packing.commitBatch()
		require.Empty(t, c.packing.machine.ListPackedPhases())
		require.True(t, assert.ObjectsAreEqual(c.plain.dumpRows('A', 'z'), c.packing.dumpRows('A', 'z')), "the rows differ with seed %d", seed)
		packedEntryCount += c.packedEntryCount
	}
	require.Greater(t, packedEntryCount, 200)
}

func listFileKeys(prefix string, numbers []int) (keys []string) {
	for _, number := range numbers {
		keys = append(keys, fmt.Sprintf("%ssample-%09d.head", prefix, number))
	}
	return keys
}

// publishFiles reserves and links count files.
func (w *batchWriter) publishFiles(source *fileSource, first, count int) []*metadatapb.StagedFile {
	batch := source.newBatch("job", listFileKeys("published/", listNumbers(first, count)))
	require.Nil(w.t, w.sendMutation(newReserveMutation(batch)))
	require.Nil(w.t, w.sendMutation(newLinkMutation("job", batch.Files)))
	return batch.Files
}

func newFileSource(nodeCount int, openCount uint64) *fileSource {
	return &fileSource{rand.New(rand.NewPCG(1, 1)), make([]uint64, nodeCount), openCount}
}

func TestOnlyReadsOfPackedFilesNeedTheirRows(t *testing.T) {
	w, source := newBatchWriter(t), newFileSource(12, 30)
	files := w.publishFiles(source, 0, 100)
	for index := 1; index < 10; index++ {
		w.publishFiles(source, 100*index, 100)
	}
	require.Nil(t, w.sendMutation(newPut(w.lastSequence+1, "published/other")))
	w.restartMachine()
	w.publishFiles(source, 1000, 100)
	w.runQuery(newClassification(newObject(1, 999, "").Blob.Copies...))
	require.Empty(t, w.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_RESERVATIONS}})[0].Reservations)
	require.Equal(t, 1, w.countStoredRows(tableObject))

	// The ticket is closed, so a missing row would let the copy be deleted.
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_REFERENCED, w.runQuery(newClassification(files[0].Blob.Copies[1]))[0].CopyStatuses[0])
	require.Equal(t, 1101, w.countStoredRows(tableObject))
	require.Zero(t, w.countStoredRows(tablePackedBatch)+w.countStoredRows(tableReservation))
}

func TestPackedFilesAndTheirKeysAreBounded(t *testing.T) {
	const batchCount = maxPackedSize / minPackedFileSize / MaxBatchFileCount
	w, source := newBatchWriter(t), newFileSource(100, 30)
	var last []*metadatapb.StagedFile
	for index := range 3*batchCount + 1 {
		if index%batchCount == 0 && index < 3*batchCount {
			w.commitBatch()
			for _, phase := range w.machine.ListPackedPhases() {
				w.unpackPhase(phase)
			}
		}
		if files := w.publishFiles(source, index*MaxBatchFileCount, MaxBatchFileCount); index == 2*batchCount {
			last = files
		}
		require.LessOrEqual(t, len(w.machine.packed.fileKeys), maxPackedKeyCount+MaxBatchFileCount)
	}
	require.Equal(t, batchCount, w.countStoredRows(tablePackedBatch))
	put := newPut(w.lastSequence+1, last[0].Key)
	put.GetPutObject().Condition = &metadatapb.Condition{MustNotExist: true}
	require.Equal(t, metadatapb.Code_CODE_PRECONDITION_FAILED, w.sendMutation(put).GetCode())
}

func TestNoFileIsPackedInVersion4(t *testing.T) {
	w, batch := &batchWriter{testReplica: newTestReplica(t)}, newFileSource(12, 100).newBatch("job", listFileKeys("", listNumbers(0, 100)))
	for _, mutation := range []*metadatapb.Mutation{newReserveMutation(batch), newLinkMutation("job", batch.Files)} {
		command := w.newCommand(mutation)
		command.Version = format.Version4
		require.Nil(t, w.applyCommand(w.lastSequence, command)[0])
	}
	require.Equal(t, 100, w.countStoredRows(tableObject))
}

func TestPackedFilesWithoutTheirReservationAreAnError(t *testing.T) {
	w := newBatchWriter(t)
	w.publishFiles(newFileSource(12, 30), 0, 100)
	w.commitBatch()
	require.NoError(t, w.database.DeleteRange([]byte{tableReservation}, []byte{tableReservation + 1}, pebble.NoSync))
	_, err := w.run.ReadBatches(w.machine, w.database, w.machine.ListPackedPhases()[0])
	require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
	require.Equal(t, rpc.Corrupt, rpc.GetCode(NewMachine(testShard).Load(w.database)))
}

// BenchmarkApplyFiles applies one shard's part of a job on 476 nodes, without its results. A link follows its reservation
// by eight entries. It reports the times of BenchmarkApplyJob for a file.
func BenchmarkApplyFiles(b *testing.B) {
	for _, minPackedCount := range []int{math.MaxInt, defaultMinPackedResultCount} {
		b.Run(fmt.Sprint("packed-", minPackedCount < math.MaxInt), func(b *testing.B) {
			w, source := &batchWriter{testReplica: newReplicaOnDisk(b)}, newFileSource(476, 16)
			w.machine.minPackedResultCount = minPackedCount
			w.runJobBenchmark(b, "file", func() (commands [][]byte) {
				jobID, numbers := fmt.Sprintf("%020x", rand.Uint64()), rand.Perm(benchmarkInputCount)
				var links []*metadatapb.Mutation
				addCommand := func(mutation *metadatapb.Mutation) {
					commands = append(commands, encodeMessage(b, w.newCommand(mutation)))
				}
				for keys := range slices.Chunk(listFileKeys("published/"+jobID+"/", numbers), 208) {
					batch := source.newBatch(jobID, keys)
					addCommand(newReserveMutation(batch))
					if links = append(links, newLinkMutation(jobID, batch.Files)); len(links) > 8 {
						addCommand(links[0])
						links = links[1:]
					}
				}
				for _, link := range links {
					addCommand(link)
				}
				return commands
			})
		})
	}
}
