package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const simulatedNodeCount = 4

var simulatedKeys = []string{"a/", "a/0", "a/1", "a/b/0", "a/b/1", "b/0", "b/1", "c"}

type simulatedWriter struct {
	id, lastSequence, revision uint64
	open                       []*metadatapb.Mutation
}

// packet is a command in the network. It can be delivered late, repeatedly or never.
type packet struct {
	command   *metadatapb.Command
	mutations []*metadatapb.Mutation
	closed    []writeID
}

// simulation applies one random log to the model, to a replica that restarts often, and to one that never does.
type simulation struct {
	t                  *testing.T
	random             *rand.Rand
	model              *model
	restarting, steady *testReplica
	index              uint64
	writers            []*simulatedWriter
	network            []packet
	// isVersioned makes the writers use all three versioning states.
	isVersioned bool

	// What the clients have sent or read.
	uploads              []*metadatapb.UploadName
	holds                []*metadatapb.BeginHold
	blobs                []*metadatapb.BlobRecord
	garbage, issued      []*blobpb.Copy
	unreferenceable      map[copyID]bool
	codeCounts           map[metadatapb.Code]int
	confirmedLookupCount int
}

func TestSimulationMatchesModel(t *testing.T) {
	codeCounts, resultCodeCounts := map[metadatapb.Code]int{}, map[metadatapb.Code]int{}
	confirmedLookupCount := 0
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := &simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), model: newModel(), restarting: newTestReplica(t), steady: newTestReplica(t),
				isVersioned: seed >= 40, index: 1, unreferenceable: map[copyID]bool{}, codeCounts: codeCounts,
			}
			s.model.resultCodeCounts = resultCodeCounts
			s.steady.machine.filters.current = newKeyFilter(minFilterCapacity) // The other replica has no filter.
			s.steady.machine.minPackedResultCount = 1
			for range 3 {
				s.writers = append(s.writers, &simulatedWriter{id: s.random.Uint64()})
			}
			for step := range 1500 {
				// Every third seed upgrades a shard that has pins of format 1.
				s.model.isFormat1 = seed%3 == 0 && step < 700
				if s.runStep(); step%25 == 0 {
					s.checkState()
				}
			}
			confirmedLookupCount += s.confirmedLookupCount
		})
	}
	require.Positive(t, confirmedLookupCount)
	t.Logf("outcomes: %v; of results in batches: %v", codeCounts, resultCodeCounts)
	require.Len(t, resultCodeCounts, 4)
	require.Positive(t, codeCounts[metadatapb.Code_CODE_STAGING_ABORTED])
	require.Positive(t, codeCounts[metadatapb.Code_CODE_UNVERIFIED])
	for code := metadatapb.Code_CODE_STALE_BUCKET; code <= metadatapb.Code_CODE_BLOB_CHANGED; code++ {
		if !slices.Contains([]metadatapb.Code{metadatapb.Code_CODE_OVERLOADED, metadatapb.Code_CODE_NO_SUCH_JOB}, code) {
			require.Positive(t, codeCounts[code], "no seed reached %v", code)
		}
	}
}

func chooseItem[Item any](s *simulation, items []Item) Item { return items[s.random.IntN(len(items))] }

func chooseRecentItem[Item any](s *simulation, items []Item, count int) Item {
	return chooseItem(s, items[max(len(items)-count, 0):])
}

func (s *simulation) runStep() {
	writer := chooseItem(s, s.writers)
	switch choice := s.random.IntN(100); {
	case choice < 35:
		writer.lastSequence++
		writer.revision++
		mutation := s.generateMutation(writer)
		writer.open = append(writer.open, mutation)
		if batch := mutation.GetCommitBatch(); batch != nil {
			s.addResults(batch)
		}
		s.sendCommand(writer, mutation)
	case choice < 45 && len(writer.open) > 0:
		s.sendCommand(writer, chooseItem(s, writer.open), chooseItem(s, writer.open))
	case choice < 55 && len(writer.open) > 0:
		position := s.random.IntN(len(writer.open))
		writer.open = slices.Delete(writer.open, position, position+1)
		writer.revision++
	case choice < 57:
		s.restarting.restartMachine()
	case choice < 59 && s.model.expired[writer.id]:
		*writer = simulatedWriter{id: s.random.Uint64()}
	case choice < 67:
		s.sendResolution(writer)
	case choice < 69 && len(writer.open) > 0:
		s.sendUnstaged(writer)
	case len(s.network) > 0:
		s.deliverPacket(chooseRecentItem(s, s.network, chooseItem(s, []int{1, 3, 10, 1000})))
	}
}

func (w *simulatedWriter) getProgress() *metadatapb.Progress {
	progress := &metadatapb.Progress{Revision: w.revision, Mark: w.lastSequence + 1}
	for _, open := range slices.Backward(w.open) {
		progress.OpenDistances = append(progress.OpenDistances, progress.Mark-open.Sequence)
	}
	return progress
}

func (s *simulation) sendCommand(writer *simulatedWriter, mutations ...*metadatapb.Mutation) {
	progress := writer.getProgress()
	sent := packet{command: &metadatapb.Command{Version: FormatVersion, Writer: writer.id, Progress: progress}, mutations: mutations}
	for sequence := writer.lastSequence; sequence > 0; sequence-- {
		if !slices.Contains(progress.OpenDistances, progress.Mark-sequence) {
			sent.closed = append(sent.closed, writeID{writer.id, sequence})
		}
	}
	for _, mutation := range mutations {
		sent.command.Mutations = append(sent.command.Mutations, encodeMessage(s.t, mutation))
	}
	s.network = append(s.network, sent)
}

func (s *simulation) deliverPacket(delivered packet) {
	// Commands share entries, except that a client ends a hold only after it has seen the entry that granted it.
	endsHold := slices.IndexFunc(delivered.mutations, func(mutation *metadatapb.Mutation) bool { return mutation.GetEndHold() != nil })
	if endsHold > 0 || endsHold == 0 && len(delivered.mutations) > 1 {
		return
	}
	if endsHold == 0 || s.random.IntN(3) == 0 {
		s.index++
	}
	for _, id := range delivered.closed {
		s.model.closed[id] = true
	}
	for _, resolution := range delivered.command.Resolutions {
		s.model.resolveStaged(resolution)
	}
	if delivered.command.Version = format.Current; s.model.isFormat1 {
		delivered.command.Version = format.Version1
	}
	outcomes := s.restarting.applyCommand(s.index, delivered.command)
	require.Equal(s.t, outcomes, s.steady.applyCommand(s.index, delivered.command))
	for position, mutation := range delivered.mutations {
		expected := s.model.deliverMutation(mutation)
		require.Equal(s.t, expected, outcomes[position].GetCode(), "mutation %v", mutation)
		s.codeCounts[expected]++
	}
	// The model retains exactly what the pins read.
	require.Equal(s.t, s.restarting.runCleanup(s.index), s.steady.runCleanup(s.index))
}

func (s *simulation) generateMutation(writer *simulatedWriter) *metadatapb.Mutation {
	key, jobID := chooseItem(s, simulatedKeys), fmt.Sprint("job-", s.index/100)
	object := newObject(writer.id, writer.lastSequence, key)
	s.issued = append(s.issued, object.Blob.Copies[0])
	condition := chooseItem(s, []*metadatapb.Condition{nil, nil, nil, {MustNotExist: true}, {Etag: "*"}})
	bucket := &metadatapb.BucketRef{Id: testBucketID, Generation: s.model.fencedGeneration + 1}
	mutation := &metadatapb.Mutation{Writer: writer.id, Sequence: writer.lastSequence, Bucket: bucket}
	switch choice := s.random.IntN(200); {
	case s.isVersioned && s.generateVersionOperation(mutation, key, choice):
	case choice < 15:
		mutation.Operation = &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: key}}
	case choice < 18:
		mutation.Operation = &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{Prefix: key[:1]}}
	case choice < 20:
		mutation.Operation = &metadatapb.Mutation_FenceBucket{FenceBucket: &metadatapb.FenceBucket{Bucket: bucket}}
	case choice < 21:
		mutation.Operation = &metadatapb.Mutation_ExpireWriter{ExpireWriter: chooseItem(s, s.writers).id}
	case choice < 26:
		mutation.Operation = &metadatapb.Mutation_OpenJob{OpenJob: jobID}
	case choice < 27:
		mutation.Operation = &metadatapb.Mutation_CloseJob{CloseJob: jobID}
	case choice < 45 && !s.model.isFormat1 && choice%4 > 0:
		mutation.Operation = s.generateBatch(jobID)
	case choice < 45:
		result := &metadatapb.TaskResult{JobId: jobID, Task: []byte(key), OutputBucketId: testBucketID, OutputKey: key}
		mutation.Operation = &metadatapb.Mutation_CommitResult{CommitResult: &metadatapb.CommitResult{Result: result, Output: object}}
	case choice < 85:
		s.generateUploadOperation(mutation, object, condition)
	case choice < 130:
		s.generatePinOperation(mutation)
	case choice < 145 && len(s.blobs) > 0:
		blob := chooseItem(s, s.blobs).Blob
		mutation.Operation = &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{
			Blob: blob, Remove: chooseItem(s, blob.Copies), AddNode: 1 + s.random.Uint32N(simulatedNodeCount),
		}}
	case choice < 150:
		mutation.Operation = &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: &metadatapb.CopyList{Copies: s.garbage}}
	case choice < 185:
		mutation.Operation = &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object, Incarnations: []uint64{1, 1}}}
	default:
		mutation.Operation = &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object, Condition: condition}}
	}
	return mutation
}

func (s *simulation) generateUploadOperation(mutation *metadatapb.Mutation, object *metadatapb.Object, condition *metadatapb.Condition) {
	choice := s.random.IntN(10)
	if choice < 2 || len(s.uploads) == 0 {
		upload := &metadatapb.Upload{Key: object.Key, Id: fmt.Sprint(object.Key, "#", len(s.uploads))}
		s.uploads = append(s.uploads, &metadatapb.UploadName{Key: upload.Key, Id: upload.Id})
		mutation.Operation = &metadatapb.Mutation_CreateUpload{CreateUpload: upload}
		return
	}
	upload := chooseRecentItem(s, s.uploads, 2)
	switch object.Key = upload.Key; {
	case choice < 7:
		mutation.Operation = &metadatapb.Mutation_PutPart{PutPart: &metadatapb.PutPart{Upload: upload, Part: &metadatapb.Part{Number: s.random.Uint32N(2), Blob: object.Blob}}}
	case choice < 8:
		mutation.Operation = &metadatapb.Mutation_AbortUpload{AbortUpload: upload}
	default:
		request := &metadatapb.CompleteUpload{UploadId: upload.Id, Object: object, Condition: condition}
		if part, found := s.model.uploads[upload.Id][0]; found {
			request.Parts = []*metadatapb.PartVersion{{BlobId: &blobpb.WriteID{Shard: testShard, Writer: part.writer, Sequence: part.sequence}}}
		} else if len(s.blobs) > 0 && s.random.IntN(3) == 0 {
			request.Parts = []*metadatapb.PartVersion{{Number: 1, BlobId: chooseItem(s, s.blobs).Blob.Id}}
		}
		mutation.Operation = &metadatapb.Mutation_CompleteUpload{CompleteUpload: request}
	}
}

func (s *simulation) generatePinOperation(mutation *metadatapb.Mutation) {
	choice, bucket := s.random.IntN(20), &metadatapb.BucketRef{Id: testBucketID, Generation: 1 << 30}
	if choice < 3 || len(s.holds) == 0 {
		hold := &metadatapb.BeginHold{SnapshotId: fmt.Sprint(len(s.holds)), Attempt: 1, Priority: s.random.Int64N(6)}
		for range s.random.IntN(3) {
			hold.Selectors = append(hold.Selectors, &metadatapb.Selector{
				Bucket: bucket, Prefix: chooseItem(s, []string{"", "a/", "a/b/", "b/"}), Glob: chooseItem(s, []string{"", "**/*1"}), LookupOnly: s.random.IntN(5) == 0,
			})
		}
		for range s.random.IntN(3) {
			hold.Keys = append(hold.Keys, &metadatapb.NamedKey{Bucket: bucket, Key: chooseItem(s, simulatedKeys), LookupOnly: s.random.IntN(4) == 0})
		}
		s.holds = append(s.holds, hold)
		mutation.Operation = &metadatapb.Mutation_BeginHold{BeginHold: hold}
		return
	}
	hold := chooseRecentItem(s, s.holds, 4)
	if ids := slices.Sorted(maps.Keys(s.model.pins)); len(ids) > 0 && choice%4 > 0 {
		hold = s.model.pins[chooseItem(s, ids)].hold
	}
	switch {
	case choice < 5:
		mutation.Operation = &metadatapb.Mutation_BeginHold{BeginHold: &metadatapb.BeginHold{
			SnapshotId: hold.SnapshotId, Attempt: hold.Attempt + 1, Priority: hold.Priority, Selectors: hold.Selectors, Keys: hold.Keys,
		}}
	case choice < 8:
		mutation.Operation = &metadatapb.Mutation_ReleasePin{ReleasePin: hold.SnapshotId}
	default:
		mutation.Operation = &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{SnapshotId: hold.SnapshotId, Attempt: hold.Attempt, Expired: choice < 11}}
	}
}

func (s *simulation) checkState() {
	require.Equal(s.t, s.steady.dumpRows('a', 'z'), s.restarting.dumpRows('a', 'z'), "a restart changed the state")
	s.checkCopies()
	s.checkRecords()
	s.checkVersions()
	s.checkPending()
	s.checkResults()
	for id, pin := range s.model.pins {
		if pin.view != nil {
			s.checkPin(id, pin)
		}
	}
}

// checkCopies verifies that each copy of a decided mutation is either referenced or queued.
func (s *simulation) checkCopies() {
	referenced, queued := map[copyID]bool{}, map[copyID]bool{}
	s.garbage = nil
	for node := uint32(1); node <= simulatedNodeCount; node++ {
		for _, page := range s.steady.runQuery(&metadatapb.Query{Limit: 5, Operation: &metadatapb.Query_ScanCopies{ScanCopies: node}}) {
			for _, record := range page.Blobs {
				referenced[convertCopy(record.Copy)] = true
				require.GreaterOrEqual(s.t, findCopy(record.Blob.Copies, record.Copy), 0, "the owner lacks the indexed copy")
			}
		}
		for _, page := range s.steady.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanGarbage{ScanGarbage: &metadatapb.NodeList{Nodes: []uint32{node}}}}) {
			s.garbage = append(s.garbage, page.Copies...)
		}
	}
	for _, blobCopy := range s.garbage {
		queued[convertCopy(blobCopy)] = true
	}
	require.Equal(s.t, s.model.listReferencedCopies(), referenced)
	expectedQueued, staged := maps.Clone(s.model.undeleted), s.model.listStagedCopies()
	maps.DeleteFunc(expectedQueued, func(id copyID, _ bool) bool { return referenced[id] || staged[id] })
	require.Equal(s.t, expectedQueued, queued)

	answer := s.steady.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ClassifyCopies{ClassifyCopies: &metadatapb.CopyList{Copies: s.issued}}})[0]
	for position, status := range answer.CopyStatuses {
		id, expected := convertCopy(s.issued[position]), metadatapb.CopyStatus_COPY_STATUS_UNDECIDED
		if referenced[id] {
			require.False(s.t, s.unreferenceable[id], "copy %v was declared an orphan", id)
			expected = metadatapb.CopyStatus_COPY_STATUS_REFERENCED
		} else if !staged[id] && (s.model.closed[id.writeID] || s.model.expired[id.writer]) {
			expected, s.unreferenceable[id] = metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE, true
		}
		require.Equal(s.t, expected, status)
	}
}

func (s *simulation) checkRecords() {
	objects, counts := map[string]writeID{}, map[metadatapb.OwnerKind]int64{}
	s.blobs = nil
	for _, page := range s.steady.runQuery(&metadatapb.Query{Limit: 3, Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}}) {
		s.blobs = append(s.blobs, page.Blobs...)
	}
	for _, record := range s.blobs {
		if counts[record.Kind]++; record.Kind == metadatapb.OwnerKind_OWNER_KIND_OBJECT {
			objects[record.Key] = convertWriteID(record.Blob.Id)
		}
	}
	require.Equal(s.t, s.model.objects, objects)
	s.blobs = slices.DeleteFunc(s.blobs, func(record *metadatapb.BlobRecord) bool { return record.Blob.IsInline() })

	bucket := getRow[metadatapb.BucketState](&rowReader{reader: s.steady.database}, makeKey(tableBucket, testBucketID, ""))
	for kind, usage := range map[metadatapb.OwnerKind][2]int64{
		metadatapb.OwnerKind_OWNER_KIND_OBJECT:             {bucket.GetObjectCount(), bucket.GetObjectBytes()},
		metadatapb.OwnerKind_OWNER_KIND_RETAINED_VERSION:   {bucket.GetRetainedCount(), bucket.GetRetainedBytes()},
		metadatapb.OwnerKind_OWNER_KIND_NONCURRENT_VERSION: {bucket.GetNoncurrentCount(), bucket.GetNoncurrentBytes()},
		metadatapb.OwnerKind_OWNER_KIND_PART:               {bucket.GetPartCount(), bucket.GetPartBytes()},
	} {
		require.Equal(s.t, [2]int64{counts[kind], 10 * counts[kind]}, usage, "usage of %v", kind)
	}
	for key := range s.steady.dumpRows(tableOutcome, tableOutcome) {
		id := writeID{parseNumber([]byte(key)), parseNumber([]byte(key[8:]))}
		require.False(s.t, s.model.closed[id] || s.model.expired[id.writer], "the outcome of closed sequence %v is still stored", id)
	}
}

func (s *simulation) checkPin(id string, pin *modelPin) {
	type entry struct {
		key    string
		blobID writeID
	}
	var expected, actual []entry
	for _, key := range simulatedKeys {
		if blobID, found := pin.view[key]; found && pin.selectsKey(key, false) || pin.namesKey(key, false) {
			expected = append(expected, entry{key, blobID})
		}
	}
	index := s.steady.machine.pins[id].Index
	query := &metadatapb.Query{MinimumIndex: index, Limit: 1 + s.random.Uint32N(4), Operation: &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: id}}}
	for _, page := range s.steady.runQuery(query) {
		require.Equal(s.t, metadatapb.Code_CODE_OK, page.Code)
		for _, encoded := range page.EncodedPinned {
			pinned := &metadatapb.PinnedObject{}
			require.NoError(s.t, pinned.UnmarshalVT(encoded))
			actual = append(actual, entry{pinned.Key, convertWriteID(pinned.Object.GetBlob().GetId())})
		}
	}
	require.Equal(s.t, expected, actual, "pin %v", pin.hold)

	query.Limit = 0
	s.checkBlockers(query, index, func(write *modelWrite) bool { return slices.Contains(pin.earlier, write) && pin.coversKey(write.key) })

	key := chooseItem(s, simulatedKeys)
	lookup := &metadatapb.PinQuery{SnapshotId: id, Keys: []*metadatapb.NamedKey{{Bucket: &metadatapb.BucketRef{Id: testBucketID}, Key: key}}}
	answer := s.steady.runQuery(&metadatapb.Query{MinimumIndex: index, Operation: &metadatapb.Query_GetPinned{GetPinned: lookup}})[0]
	if pin.coversKey(key) {
		require.Equal(s.t, pin.view[key], convertWriteID(answer.Pinned[0].Object.GetBlob().GetId()))
	} else {
		require.Equal(s.t, metadatapb.Code_CODE_INVALID, answer.Code)
	}
}
