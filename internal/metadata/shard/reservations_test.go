package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const stagingPrefix = "staged/"

// reservationScenario applies one mutation an entry, keeps all sequences open, and restarts the machine after each.
type reservationScenario struct {
	*testReplica
	index uint64
}

func newReservationScenario(t *testing.T, keys ...string) *reservationScenario {
	s := &reservationScenario{testReplica: newTestReplica(t)}
	for _, key := range keys {
		s.putKey(stagingPrefix + key)
	}
	return s
}

func (s *reservationScenario) applyOperation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	s.index++
	command := newCommand(s.t, s.index, mutation)
	for distance := uint64(2); distance <= s.index; distance++ {
		command.Progress.OpenDistances = append(command.Progress.OpenDistances, distance)
	}
	defer s.restartMachine()
	return s.applyCommand(s.index, command)[0]
}

func (s *reservationScenario) putKey(key string) metadatapb.Code {
	return s.applyOperation(newPut(s.index+1, key)).GetCode()
}

// testFileBatch has its files decoded.
type testFileBatch struct {
	*metadatapb.FileBatch
	Files []*metadatapb.StagedFile
}

func (b *testFileBatch) encodeFiles() *metadatapb.FileBatch {
	b.FileBatch.Files, _ = metadatapb.EncodeMessages(b.Files) // A StagedFile has no field whose encoding can fail.
	return b.FileBatch
}

func newFileBatch(keys ...string) *testFileBatch {
	batch := &testFileBatch{
		FileBatch: &metadatapb.FileBatch{JobId: "job", Epoch: 1, StagingBucketId: testBucketID, StagingPrefix: stagingPrefix},
	}
	for _, key := range keys {
		batch.Files = append(batch.Files, &metadatapb.StagedFile{Key: key, Id: key})
	}
	return batch
}

func (s *reservationScenario) reserveFiles(batch *testFileBatch) *metadatapb.Outcome {
	return s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReserveFiles{ReserveFiles: batch.encodeFiles()}})
}

func (s *reservationScenario) linkFiles(keys ...string) *metadatapb.Outcome {
	return s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: newFileBatch(keys...).encodeFiles()}})
}

func (s *reservationScenario) beginHold(id string, priority int64, key string) {
	keys := []*metadatapb.NamedKey{{Bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1}, Key: key}}
	hold := &metadatapb.BeginHold{SnapshotId: id, Attempt: 1, Priority: priority, Keys: keys}
	s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}})
}

func (s *reservationScenario) endHold(id string) {
	end := &metadatapb.EndHold{SnapshotId: id, Attempt: 1}
	require.Nil(s.t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_EndHold{EndHold: end}}))
}

func (s *reservationScenario) isGranted(id string) bool {
	return s.machine.pins[id].State == metadatapb.PinState_PIN_STATE_HELD
}

func (s *reservationScenario) findObject(key string) *metadatapb.Object {
	return getRow[metadatapb.Object](&s.machine.rowReader, makeKey(tableObject, testBucketID, key))
}

func TestLinkRenamesTheStagedObject(t *testing.T) {
	s := newReservationScenario(t, "a")
	staged := s.findObject(stagingPrefix + "a")
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_NO_SUCH_KEY}, s.linkFiles("a").ResultCodes, "a link needs a reservation")
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_OK, metadatapb.Code_CODE_NO_SUCH_KEY}, s.reserveFiles(newFileBatch("a", "b")).ResultCodes)
	require.Equal(t, metadatapb.Code_CODE_KEY_RESERVED, s.putKey("a"))
	require.Nil(t, s.linkFiles("a"))

	require.Nil(t, s.findObject(stagingPrefix+"a"))
	require.Equal(t, staged.Blob.String(), s.findObject("a").Blob.String())
	require.EqualValues(t, 1, s.machine.getBucket(testBucketID, false).ObjectCount)
	require.Empty(t, s.listGarbage())
	for _, ownerKey := range s.dumpRows(tableCopy, tableCopy) {
		require.Equal(t, string(makeKey(tableObject, testBucketID, "a")), ownerKey)
	}
	require.Equal(t, metadatapb.Code_CODE_OK, s.putKey("a"))
}

func TestLinkedFilesKeepTheirKeysAsNoncurrentVersions(t *testing.T) {
	s := newReservationScenario(t)
	for _, versioning := range []clusterpb.Versioning{
		clusterpb.Versioning_VERSIONING_NEVER_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED,
	} {
		s.putKey(stagingPrefix + "a")
		s.putKey(stagingPrefix + "b")
		batch := newFileBatch("a", "b")
		batch.JobId = fmt.Sprint("job-", s.index)
		require.Nil(t, s.reserveFiles(batch))
		require.Nil(t, s.applyOperation(&metadatapb.Mutation{
			Bucket:    &metadatapb.BucketRef{Id: testBucketID, Generation: 1, Versioning: versioning},
			Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: batch.encodeFiles()},
		}))
	}
	var keys []string
	for rowKey, value := range s.dumpRows(tableHistory, tableHistory) {
		keys = append(keys, decodeRow[metadatapb.Object](&s.machine.rowReader, []byte(rowKey), []byte(value)).Key)
	}
	require.ElementsMatch(t, []string{"a", "a", "b", "b"}, keys)
}

func TestMalformedFileLeavesTheOthersOfItsBatchValid(t *testing.T) {
	s, batch := newReservationScenario(t, "a", "b"), newFileBatch("a", "b").encodeFiles()
	batch.Files[0] = batch.Files[0][:len(batch.Files[0])-1]
	outcome := s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReserveFiles{ReserveFiles: batch}})
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_INVALID, metadatapb.Code_CODE_OK}, outcome.ResultCodes)
	require.Nil(t, s.linkFiles("b"))
}

func TestHoldQueuesBehindAReservation(t *testing.T) {
	s := newReservationScenario(t, "a", "b")
	require.Nil(t, s.reserveFiles(newFileBatch("a")))
	s.beginHold("of a", 1, "a")
	s.beginHold("of b", 1, "b")
	require.Equal(t, []bool{false, true}, []bool{s.isGranted("of a"), s.isGranted("of b")})
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_KEY_HELD}, s.reserveFiles(newFileBatch("b")).ResultCodes)
	require.Nil(t, s.linkFiles("a"))
	require.True(t, s.isGranted("of a"))
	require.Equal(t, s.findObject("a").Index, s.machine.pins["of a"].Index)
}

func TestWaitingReservationPrecedesLaterHoldsAndWrites(t *testing.T) {
	s := newReservationScenario(t, "a")
	s.beginHold("older", 1, "a")
	batch := newFileBatch("a")
	batch.WaitsForHolds = true
	require.Equal(t, metadatapb.Code_CODE_DEFERRED, s.reserveFiles(batch).Code)
	require.Equal(t, metadatapb.Code_CODE_DEFERRED, s.putKey("a"))
	s.beginHold("younger", 2, "a")
	s.endHold("older")
	require.False(t, s.isGranted("younger"))
	require.Nil(t, s.findObject("a"), "the deferred write must be sent again")

	s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_CloseJob{CloseJob: "job"}})
	require.True(t, s.isGranted("younger"))
	require.Empty(t, s.dumpRows(tableReservation, tableReservation))
}

func TestRestoreEndsAllReservations(t *testing.T) {
	s := newReservationScenario(t, "a")
	require.Nil(t, s.reserveFiles(newFileBatch("a")))
	s.index++
	s.applyCommand(s.index, &metadatapb.Command{Version: FormatVersion, Restored: true})
	require.Equal(t, metadatapb.Code_CODE_OK, s.putKey("a"))
	// The staged object's copies may be gone.
	s.openJob("job")
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_NO_SUCH_KEY}, s.reserveFiles(newFileBatch("a")).ResultCodes)
}

func (s *reservationScenario) openJob(id string) {
	require.Nil(s.t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: id}}))
}

func TestRestoreRejectsTheWritesOfEarlierJobs(t *testing.T) {
	s := newReservationScenario(t, "a")
	restoreShard := func() {
		s.index++
		s.applyCommand(s.index, &metadatapb.Command{Version: FormatVersion, Restored: true})
	}
	commitBatch := func(jobID string, results ...[]byte) metadatapb.Code {
		naming := &metadatapb.OutputNaming{BucketId: testBucketID}
		batch := &metadatapb.ResultBatch{JobId: jobID, Epoch: 1, Naming: naming, Results: results}
		return s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: batch}}).GetCode()
	}
	result, err := (&metadatapb.NewResult{Task: []byte("task")}).MarshalVT()
	require.NoError(t, err)
	requireWriteCodes := func(jobID string, expected metadatapb.Code) {
		t.Helper()
		require.Equal(t, expected, commitBatch(jobID, result), "commit of %s", jobID)
		files := newFileBatch("b")
		files.JobId = jobID
		s.putKey(stagingPrefix + "b")
		require.Equal(t, expected, s.reserveFiles(files).GetCode(), "reservation of %s", jobID)
		s.putKey("replaced")
		deletion := &metadatapb.DeleteObject{Key: "replaced", Condition: &metadatapb.Condition{JobId: jobID, JobEpoch: 1}}
		outcome := s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: deletion}})
		require.Equal(t, expected, outcome.GetCode(), "deletion of %s", jobID)
		require.Equal(t, metadatapb.Code_CODE_OK, commitBatch(jobID), "fence of %s", jobID)
	}
	s.openJob("job")
	require.Nil(t, s.reserveFiles(newFileBatch("a")))
	restoreShard()
	requireWriteCodes("job", metadatapb.Code_CODE_JOB_RESTORED)
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_NO_SUCH_KEY}, s.linkFiles("a").ResultCodes)
	resentOpening := &metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: "job"}}
	require.Equal(t, metadatapb.Code_CODE_JOB_RESTORED, s.applyOperation(resentOpening).GetCode())
	requireWriteCodes("job", metadatapb.Code_CODE_JOB_RESTORED)
	requireWriteCodes("job-absent-from-backup", metadatapb.Code_CODE_JOB_RESTORED)

	s.openJob("later-job")
	requireWriteCodes("later-job", metadatapb.Code_CODE_OK)
	restoreShard()
	requireWriteCodes("later-job", metadatapb.Code_CODE_JOB_RESTORED)
}

func TestBackupRefusesReservationsUntilItsSnapshotOrItsTimeout(t *testing.T) {
	s := newReservationScenario(t, "a", "b")
	changeRecovery := func(change *metadatapb.RecoveryChange) metadatapb.Code {
		return s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: change}}).GetCode()
	}
	beginBackup := func(id uint64) {
		changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_BeginBackup{BeginBackup: &metadatapb.Backup{Id: id}}})
		require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_BACKUP_PENDING}, s.reserveFiles(newFileBatch("b")).ResultCodes)
	}
	setIndex := func(id uint64) metadatapb.Code {
		index := &metadatapb.Backup{Id: id, Index: s.index}
		return changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_SetBackupIndex{SetBackupIndex: index}})
	}
	beginBackup(1)
	require.Equal(t, metadatapb.Code_CODE_OK, setIndex(1))
	require.Nil(t, s.reserveFiles(newFileBatch("a")))

	beginBackup(2)
	require.Nil(t, s.linkFiles("a"))
	s.index++
	reading := &metadatapb.ClockReading{TimeMs: backupSnapshotTimeout.Milliseconds() + 1}
	s.applyCommand(s.index, &metadatapb.Command{Version: FormatVersion, Clock: reading})
	require.Nil(t, s.reserveFiles(newFileBatch("b")))
	require.Equal(t, metadatapb.Code_CODE_NO_SUCH_BACKUP, setIndex(2))
}

func TestLinkedFileKeepsTheTimeOfItsTask(t *testing.T) {
	s := newReservationScenario(t, "a")
	batch := newFileBatch("a")
	batch.Files[0].ModifiedUnixMs = 1000
	require.Nil(t, s.reserveFiles(batch))
	s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: 2000}})
	require.Nil(t, s.linkFiles("a"))
	linked := s.findObject("a")
	require.Equal(t, []int64{1000, 2000}, []int64{linked.ModifiedUnixMs, linked.ClockUnixMs})
}

func TestOutputWaitsForTheReservationOfItsKey(t *testing.T) {
	s, batch := newReservationScenario(t, "a"), newFileBatch("a")
	commit := encodeBatch(newResult(1))
	batch.Files[0].Key = string(commit.GetCommitBatch().Naming.AppendOutputKey(nil, formatTask(1), ""))
	s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: "job"}})
	require.Nil(t, s.reserveFiles(batch))
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_DEFERRED}, s.applyOperation(commit).GetResultCodes())
}
