package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// backupFixture applies one mutation for each entry, so a blob's sequence is the index that wrote it.
type backupFixture struct {
	*testReplica
	index  uint64
	bucket *metadatapb.BucketRef
}

func newBackupFixture(t *testing.T) *backupFixture {
	return &backupFixture{testReplica: newTestReplica(t), bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1}}
}

func (f *backupFixture) applyMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	f.index++
	command := newCommand(f.t, f.index, mutation)
	mutation.Bucket = f.bucket
	command.Mutations[0] = encodeMessage(f.t, mutation)
	return f.applyCommand(f.index, command)[0]
}

func (f *backupFixture) requireMutation(mutation *metadatapb.Mutation) {
	require.Equal(f.t, metadatapb.Code_CODE_OK, f.applyMutation(mutation).GetCode())
}

// putObject returns the version's ID.
func (f *backupFixture) putObject(key string) string {
	put := newPut(f.index+1, key)
	f.requireMutation(put)
	return f.bucket.DeriveVersionID(put.GetPutObject().Object.Blob.Id)
}

func (f *backupFixture) deleteObject(key, versionID string) {
	deletion := &metadatapb.DeleteObject{Key: key, VersionId: versionID}
	f.requireMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: deletion}})
}

func (f *backupFixture) changeRecovery(change *metadatapb.RecoveryChange) {
	f.requireMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeRecovery{ChangeRecovery: change}})
}

// beginBackup takes the snapshot at once, and uses id as the rank.
func (f *backupFixture) beginBackup(id uint64) {
	backup := &metadatapb.Backup{Id: id, Rank: id, Index: f.index + 1}
	f.changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_BeginBackup{BeginBackup: backup}})
	f.changeRecovery(&metadatapb.RecoveryChange{
		Operation: &metadatapb.RecoveryChange_SetBackupIndex{SetBackupIndex: backup},
	})
}

func (f *backupFixture) finishBackup(id uint64) {
	f.changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_FinishBackup{FinishBackup: id}})
}

func (f *backupFixture) scanTable(table metadatapb.Table) []*metadatapb.Answer {
	return f.runQuery(&metadatapb.Query{Limit: 2, Operation: &metadatapb.Query_ScanTable{ScanTable: table}})
}

// listLinkedBlobs follows the leader's cleanup. It returns the sequences of the blobs, and compares them with the
// copy index.
func (f *backupFixture) listLinkedBlobs() (sequences []uint64) {
	f.runCleanup(f.index)
	for _, page := range f.scanTable(metadatapb.Table_TABLE_BLOBS) {
		for _, record := range page.Blobs {
			sequences = append(sequences, record.Blob.Id.Sequence)
		}
	}
	require.Len(f.t, f.dumpRows(tableCopy, tableCopy), 2*len(sequences))
	return sequences
}

func TestBackupRetainsOnlyWhatItLists(t *testing.T) {
	f := newBackupFixture(t)
	f.putObject("overwritten")
	f.putObject("deleted")
	f.putObject("under-prefix")
	upload := &metadatapb.UploadName{Key: "upload", Id: "1"}
	f.requireMutation(&metadatapb.Mutation{
		Operation: &metadatapb.Mutation_CreateUpload{CreateUpload: &metadatapb.Upload{Key: upload.Key, Id: upload.Id}},
	})
	putPart := func() {
		part := &metadatapb.PutPart{
			Upload: upload, Part: &metadatapb.Part{Number: 1, Blob: newObject(testWriter, f.index+1, "").Blob},
		}
		f.requireMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutPart{PutPart: part}})
	}
	putPart()
	f.beginBackup(1)
	f.finishBackup(1)
	f.restartMachine()
	for range 2 {
		f.putObject("overwritten")
		f.putObject("later")
		putPart()
	}
	f.deleteObject("deleted", "")
	f.requireMutation(&metadatapb.Mutation{
		Operation: &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{}},
	})
	require.Equal(t, []uint64{1, 2, 3, 5}, f.listLinkedBlobs())
	backup := f.scanTable(metadatapb.Table_TABLE_RECOVERY)[0].Recovery.Backups[0]
	require.Equal(t, []int64{4, 40}, []int64{backup.RetainedCount, backup.RetainedBytes})

	f.changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_ReleaseBackup{ReleaseBackup: 1}})
	require.Empty(t, f.listLinkedBlobs())
	require.Len(t, f.listGarbage(), 2*10)
}

func TestBackupRetainsAVersionThatBecameCurrentAgain(t *testing.T) {
	f := newBackupFixture(t)
	f.bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	listed := f.putObject("key")
	f.beginBackup(1)
	f.deleteObject("key", f.putObject("key"))
	f.deleteObject("key", listed)
	require.Equal(t, []uint64{1}, f.listLinkedBlobs())
}

func TestBackupIsReplacedOnlyByAFinishedOne(t *testing.T) {
	f := newBackupFixture(t)
	f.putObject("first")
	f.putObject("both")
	f.beginBackup(1)
	f.finishBackup(1)
	f.deleteObject("first", "")
	f.beginBackup(2)
	f.deleteObject("both", "")
	require.Equal(t, []uint64{1, 2}, f.listLinkedBlobs())
	f.finishBackup(2)
	require.Equal(t, []uint64{2}, f.listLinkedBlobs())
	for id := range uint64(2 * MaxBackupCount) {
		f.beginBackup(3 + id)
	}
	require.Equal(t, []uint64{2}, f.listLinkedBlobs())
	require.Len(t, f.scanTable(metadatapb.Table_TABLE_RECOVERY)[0].Recovery.Backups, MaxBackupCount)
}

func TestReleaseOfABackupTakesBoundedSteps(t *testing.T) {
	const objectCount = 2*maxUnlinksPerStep + 1
	f := newBackupFixture(t)
	for index := range objectCount {
		f.putObject(fmt.Sprint(index))
	}
	f.beginBackup(1)
	for index := range objectCount {
		f.deleteObject(fmt.Sprint(index), "")
	}
	f.changeRecovery(&metadatapb.RecoveryChange{
		Operation: &metadatapb.RecoveryChange_EndBackupAtLimit{EndBackupAtLimit: 1},
	})
	require.Equal(t, 3, f.runCleanup(f.index))
	require.Empty(t, f.listLinkedBlobs())
}

func TestRestoreAbortsTheStagedWritesThatTheShardAborted(t *testing.T) {
	live, restored := newBackupFixture(t), newBackupFixture(t)
	for _, f := range []*backupFixture{live, restored} {
		for _, key := range []string{"aborted", "finalized"} {
			staged := newPut(f.index+1, key)
			staged.GetPutObject().Incarnations = []uint64{1, 1}
			f.requireMutation(staged)
		}
		f.beginBackup(1)
		f.commitBatch()
	}
	require.Len(t, live.scanTable(metadatapb.Table_TABLE_RECOVERY)[0].Recovery.Backups[0].UndecidedWrites, 2)
	live.applyCommand(live.index+1, &metadatapb.Command{Version: FormatVersion, Resolutions: []*metadatapb.Resolution{
		{Writer: testWriter, Sequence: 1, Decision: metadatapb.Decision_DECISION_ABORT}, {Writer: testWriter, Sequence: 2},
	}})
	outcomes := live.scanTable(metadatapb.Table_TABLE_RECOVERY)[0].Recovery.Backups[0]
	require.NoError(t, PrepareBackup(testShard, restored.batch, outcomes, nil))
	restored.restartMachine()
	require.Equal(t, []uint64{2}, restored.listLinkedBlobs())
}

func TestEndOfJobsDropsOnlyEarlierIntermediateOutputs(t *testing.T) {
	f := newBackupFixture(t)
	f.putObject("object")
	f.beginBackup(1)
	for _, bucketID := range []uint64{cluster.IntermediateBucketID, cluster.GetIntermediateBucketID(7)} {
		f.bucket.Id = bucketID
		f.putObject("earlier")
	}
	f.changeRecovery(&metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_EndJobs{EndJobs: true}})
	f.putObject("later")
	require.Equal(t, []uint64{1, f.index}, f.listLinkedBlobs())
	require.Zero(t, f.runCleanup(f.index))
}

// BenchmarkOverwriteWithBackup reports the time for one overwrite, including its share of the commit.
func BenchmarkOverwriteWithBackup(b *testing.B) {
	const batchSize = 256
	for _, name := range []string{"no-backup", "unlisted", "listed"} {
		b.Run(name, func(b *testing.B) {
			f := &backupFixture{testReplica: newTestReplica(b), bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1}}
			putObjects := func() {
				for index := range b.N {
					if f.putObject(fmt.Sprint("runs/2027/sample-", index)); index%batchSize == 0 {
						f.commitBatch()
					}
				}
			}
			if name == "unlisted" {
				f.beginBackup(1)
			}
			if putObjects(); name == "listed" {
				f.beginBackup(1)
			}
			b.ReportAllocs()
			b.ResetTimer()
			putObjects()
		})
	}
}

func (f *backupFixture) listRetainedCounts() (counts []int64) {
	for _, backup := range f.scanTable(metadatapb.Table_TABLE_RECOVERY)[0].Recovery.Backups {
		counts = append(counts, backup.RetainedCount)
	}
	return counts
}

// The model has the set of blobs that each retained backup lists.
func TestBackupsRetainAndCountExactlyWhatTheyList(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newBackupFixture(t), rand.New(rand.NewPCG(seed, 0))
		current, listed := map[string]uint64{}, map[uint64][]uint64{}
		for range 80 {
			key, ids := fmt.Sprint(random.IntN(4)), slices.Sorted(maps.Keys(listed))
			switch choice := random.IntN(10); {
			case choice < 4:
				f.putObject(key)
				current[key] = f.index
			case choice < 6:
				f.deleteObject(key, "")
				delete(current, key)
			case choice < 8 && len(ids) < MaxBackupCount:
				listed[f.index+1] = slices.Collect(maps.Values(current))
				f.beginBackup(f.index + 1)
			case len(ids) > 0:
				id := ids[random.IntN(len(ids))]
				release := &metadatapb.RecoveryChange_ReleaseUnfinishedBackup{ReleaseUnfinishedBackup: id}
				f.changeRecovery(&metadatapb.RecoveryChange{Operation: release})
				delete(listed, id)
			}
			expected := slices.Collect(maps.Values(current))
			isCurrent := func(sequence uint64) bool { return slices.Contains(expected[:len(current)], sequence) }
			var expectedCounts []int64
			for _, id := range slices.Sorted(maps.Keys(listed)) {
				retained := slices.DeleteFunc(slices.Clone(listed[id]), isCurrent)
				expected, expectedCounts = append(expected, retained...), append(expectedCounts, int64(len(retained)))
			}
			require.Equal(t, expectedCounts, f.listRetainedCounts(), "seed %d", seed)
			linked := f.listLinkedBlobs()
			require.Subset(t, linked, expected, "seed %d", seed)
			require.Subset(t, expected, linked, "seed %d", seed)
		}
	}
}

func TestExpiryReleasesNoFinishedBackup(t *testing.T) {
	f := newBackupFixture(t)
	f.beginBackup(1)
	f.finishBackup(1)
	release := &metadatapb.RecoveryChange_ReleaseUnfinishedBackup{ReleaseUnfinishedBackup: 1}
	f.changeRecovery(&metadatapb.RecoveryChange{Operation: release})
	require.Len(t, f.listRetainedCounts(), 1)
}

// A lost entry may have published the file under its final key, with the same copies.
func TestRestoreQueuesNoCopyOfAStagedFile(t *testing.T) {
	f := newBackupFixture(t)
	f.bucket.Id = cluster.GetIntermediateBucketID(7)
	f.putObject("job/0/files/byCleanup")
	f.putObject("job/0/files/byScheduler")
	f.putObject("job/0/output")
	f.index++
	f.applyCommand(f.index, &metadatapb.Command{Version: FormatVersion, Restored: true})
	f.deleteObject("job/0/files/byScheduler", "")
	require.Empty(t, f.listLinkedBlobs())
	require.Len(t, f.listGarbage(), 2)

	f.putObject("later/0/files/id")
	f.deleteObject("later/0/files/id", "")
	require.Len(t, f.listGarbage(), 4)
}
