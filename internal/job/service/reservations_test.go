package service_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// blockedTimeout ends a request that must wait for a reservation.
const blockedTimeout = 300 * time.Millisecond

var pairNames = []string{"bam", "bam.index"}

func sendOnce(request func() error) error { return request() }

func (f *fixture) stageFile(plan *jobpb.Plan, name, content string) *jobpb.OutputFile {
	task := &jobpb.Task{Input: &metadatapb.PinnedObject{BucketId: f.bucket.Id, Key: "key"}}
	reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	file, err := publish.StageFile(f.Context(), f.objects, plan, task, name, reader)
	require.NoError(f, err)
	return file
}

// stagedPair is the one result of a running job that no scheduler drives. Each of its files holds content.
type stagedPair struct {
	*fixture
	*publish.Publisher
	record       *jobpb.Record
	result       *jobpb.Result
	content      string
	publications []*publish.Publication
}

func (f *fixture) stagePair(content string, overwrites bool) *stagedPair {
	plan := &jobpb.Plan{
		Id: f.bucket.Name + content, PublishBucket: f.bucket, Overwrites: overwrites, StagingBucket: jobplan.SharedBucket,
		Stages: []*jobpb.Stage{{Commands: []string{"true"}}},
	}
	plan.Buckets = append(plan.Buckets, f.bucket)
	// No scheduler lists a record that is cleaned up.
	record := &jobpb.Record{Plan: plan, State: jobpb.State_STATE_RUNNING, CleanedUp: true}
	require.NoError(f, job.PutRecord(f.Context(), f.objects.Metadata, record))
	pair := &stagedPair{fixture: f, record: record, result: &jobpb.Result{FormatVersion: format.Current}, content: content}
	for _, name := range pairNames {
		pair.result.Files = append(pair.result.Files, f.stageFile(plan, name, content))
	}
	return pair.startSuccessor()
}

// startSuccessor returns the pair as a scheduler of the next epoch has it.
func (p *stagedPair) startSuccessor() *stagedPair {
	next := *p
	next.record = &jobpb.Record{Plan: p.record.Plan, Epoch: p.record.Epoch + 1}
	require.NoError(p, p.objects.Metadata.FenceJob(p.Context(), next.record.Plan.Id, next.record.Epoch))
	next.Publisher = publish.NewPublisher(p.objects, next.record, sendOnce)
	next.resetPublication()
	return &next
}

func (p *stagedPair) resetPublication() {
	body, err := p.result.MarshalVT()
	require.NoError(p, err)
	task := &jobpb.Task{Input: &metadatapb.PinnedObject{BucketId: p.bucket.Id, Key: "key"}}
	publication, err := p.NewPublication(0, jobplan.GetRowKey(p.record.Plan, task), body)
	require.NoError(p, err)
	p.publications = []*publish.Publication{publication}
}

func (p *stagedPair) tryReserve() *publish.Publication {
	p.resetPublication()
	require.NoError(p, p.Reserve(p.Context(), p.publications))
	return p.publications[0]
}

func (p *stagedPair) reserveFiles() *stagedPair {
	publication := p.tryReserve()
	require.True(p, publication.IsReserved(), "%+v", publication)
	return p
}

func (p *stagedPair) linkFiles() error { return p.Link(p.Context(), p.publications) }

func (f *fixture) requirePair(content string) {
	for _, name := range pairNames {
		require.Equal(f, content, f.readObject(f.getURL(name)), name)
	}
}

func (f *fixture) tryPut(timeout time.Duration, key string, condition *metadatapb.Condition) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	writer := f.objects.NewWriter(ctx, f.bucket, key, object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	_, err := io.WriteString(writer, "client")
	if err == nil {
		_, err = writer.CommitObject(nil, condition)
	}
	return err
}

func TestReservations(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	for name, test := range map[string]func(*fixture){
		"overwriting jobs never interleave":           testOverwritingJobsNeverInterleave,
		"a write of a reserved key follows the link":  testWriteFollowsTheLink,
		"a bucket with a reservation is not empty":    testReservedBucketIsNotEmpty,
		"a successor links each file once":            testSuccessorLinksOnce,
		"a superseded scheduler changes nothing":      testSupersededScheduler,
		"a successor releases uncommitted files":      testSuccessorReleasesKeys,
		"an ended job keeps no reservation":           testEndedJobKeepsNoReservation,
		"a snapshot waits for a task's last file":     testSnapshotWaitsForTheLastFile,
		"snapshots and publications all proceed":      testSnapshotsAndPublicationsProceed,
		"a cancelled job that waits writes nothing":   testCancelledJobWritesNothing,
		"a file has the copies that its bucket needs": testFileHasTheCopiesOfItsBucket,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, running)) })
	}
}

func testOverwritingJobsNeverInterleave(f *fixture) {
	first, second := f.stagePair("first", true).reserveFiles(), f.stagePair("second", true)
	require.Contains(f, second.tryReserve().WaitingReason, "another job or client is writing "+f.getURL("bam"))
	require.NoError(f, first.linkFiles())
	second.reserveFiles()
	f.requirePair("first")
	require.NoError(f, second.linkFiles())
	f.requirePair("second")
	require.Empty(f, f.listKeys(jobplan.SharedBucket, f.bucket.Name))
	require.Equal(f, f.getObject(pairNames[0]).ModifiedUnixMs, f.getObject(pairNames[1]).ModifiedUnixMs)
}

func testWriteFollowsTheLink(f *fixture) {
	pair := f.stagePair("job", false).reserveFiles()
	require.True(f, rpc.IsTransient(f.tryPut(blockedTimeout, "bam", nil)))
	var writes sync.WaitGroup
	writes.Go(func() {
		assert.ErrorIs(f, f.tryPut(waitTimeout, "bam", &metadatapb.Condition{MustNotExist: true}), metadata.ErrPreconditionFailed)
	})
	writes.Go(func() { assert.NoError(f, f.tryPut(waitTimeout, "bam.index", nil)) })
	require.Empty(f, f.listKeys(f.bucket, ""))
	require.NoError(f, pair.linkFiles())
	writes.Wait()
	require.Equal(f, []string{"job", "client"}, []string{f.readObject(f.getURL("bam")), f.readObject(f.getURL("bam.index"))})
}

func testReservedBucketIsNotEmpty(f *fixture) {
	pair := f.stagePair("job", false).reserveFiles()
	ctx, cancel := context.WithTimeout(f.Context(), 3*blockedTimeout)
	defer cancel()
	require.Error(f, f.objects.DeleteBucket(ctx, f.bucket))
	require.NoError(f, pair.linkFiles())
	require.ErrorIs(f, f.objects.DeleteBucket(f.Context(), f.bucket), object.ErrBucketNotEmpty)
	f.requirePair("job")
}

func testSuccessorLinksOnce(f *fixture) {
	successor := f.stagePair("job", true).reserveFiles().startSuccessor()
	require.NoError(f, successor.linkFiles())
	f.requirePair("job")
	f.putObjects(map[string]string{"bam": "edited"})
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, "bam.index", nil))

	successor = successor.startSuccessor()
	require.NoError(f, successor.linkFiles())
	sum, err := f.objects.Metadata.SumPublications(f.Context(), successor.record.Plan.Id)
	require.NoError(f, err)
	require.Equal(f, sum, successor.GetPublicationSum())
	require.NoError(f, f.objects.Metadata.DeleteResults(f.Context(), successor.record.Plan.Id))
	require.ErrorIs(f, successor.linkFiles(), publish.ErrUnpublishable)
	require.Equal(f, []string{"bam"}, f.listKeys(f.bucket, ""))
	require.Equal(f, "edited", f.readObject(f.getURL("bam")))
}

func testSupersededScheduler(f *fixture) {
	pair := f.stagePair("job", false).reserveFiles()
	successor := pair.startSuccessor()
	require.ErrorIs(f, pair.linkFiles(), metadata.ErrJobRevision)
	require.ErrorIs(f, pair.Discard(f.Context(), pair.publications), metadata.ErrJobRevision)
	require.ErrorIs(f, pair.Reserve(f.Context(), pair.publications), metadata.ErrJobRevision)
	require.Empty(f, f.listKeys(f.bucket, ""))
	require.NoError(f, successor.linkFiles())
	f.requirePair("job")
}

func testSuccessorReleasesKeys(f *fixture) {
	successor := f.stagePair("job", false).reserveFiles().startSuccessor()
	require.NoError(f, successor.ReleaseOldReservations(f.Context(), 1))
	require.Error(f, f.tryPut(blockedTimeout, "bam", nil), "the reservation belongs to stage 0")
	require.NoError(f, successor.ReleaseOldReservations(f.Context(), 0))
	require.NoError(f, f.tryPut(waitTimeout, "bam", nil))
	// The successor adopts the attempt. Its key stays busy until the shard has resolved the client's staged record.
	f.waitUntil("the key is no longer busy", func() bool { return successor.tryReserve().WaitingReason == "" })
	require.EqualValues(f, api.OutputConflict, successor.publications[0].Failure.GetCode())
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, "bam", nil))
	require.NoError(f, successor.Discard(f.Context(), successor.publications))
	require.Empty(f, f.listKeys(jobplan.SharedBucket, f.bucket.Name))
	require.True(f, successor.tryReserve().IsLost)
}

func testEndedJobKeepsNoReservation(f *fixture) {
	id := f.stagePair("job", false).reserveFiles().record.Plan.Id
	f.updateRecord(id, func(record *jobpb.Record) { record.State = jobpb.State_STATE_FAILED })
	f.waitUntil("the key can be written", func() bool { return f.tryPut(waitTimeout, "bam", nil) == nil })
}

// readPinnedPair returns the checksums of the pair's files in a new snapshot, or zero for an absent one.
func (f *fixture) readPinnedPair(ctx context.Context, id string) (checksums [2]uint64, _ error) {
	request := metadata.SnapshotRequest{ID: f.bucket.Name + id}
	for _, name := range pairNames {
		request.Keys = append(request.Keys, &metadatapb.NamedKey{Bucket: metadatapb.NewBucketRef(f.bucket), Key: name})
	}
	snapshot, err := f.objects.Metadata.PinSnapshot(ctx, request)
	if err != nil {
		return checksums, err
	}
	pinned, err := f.objects.Metadata.GetPinnedObjects(ctx, snapshot, request.Keys)
	for index, entry := range pinned {
		checksums[index] = entry.Object.GetBlob().GetChecksum()
	}
	return checksums, err
}

func testSnapshotWaitsForTheLastFile(f *fixture) {
	require.NoError(f, f.stagePair("old", true).reserveFiles().linkFiles())
	pair := f.stagePair("new", true).reserveFiles()
	// The scheduler has reached only the shard of the first file.
	half := *pair
	half.result = &jobpb.Result{FormatVersion: format.Current, Files: pair.result.Files[:1]}
	half.resetPublication()
	require.NoError(f, half.linkFiles())
	ctx, cancel := context.WithTimeout(f.Context(), blockedTimeout)
	defer cancel()
	checksums, err := f.readPinnedPair(ctx, "early")
	require.Error(f, err, "the snapshot has the checksums %x", checksums)

	spec := api.JobSpec{Phases: []api.Phase{mapPhase("cat /input/*")}, Inputs: []string{f.getURL("bam")}, Sidecars: []string{".index"}}
	var link sync.WaitGroup
	defer link.Wait()
	link.Go(func() { assert.NoError(f, pair.linkFiles()) })
	require.Equal(f, "newnew", f.runJob(spec))
}

// The snapshots overlap without a gap, so a publication proceeds only by making them wait.
func testSnapshotsAndPublicationsProceed(f *fixture) {
	const readerCount, publicationCount = 6, 3
	var pairs []*stagedPair
	for index := range publicationCount {
		pairs = append(pairs, f.stagePair(fmt.Sprint(index), true))
	}
	published := make(chan struct{})
	var readers sync.WaitGroup
	var snapshotCount atomic.Int64
	for reader := range readerCount {
		readers.Go(func() {
			for index := 0; !wait.IsClosed(published); index++ {
				checksums, err := f.readPinnedPair(f.Context(), fmt.Sprint("-", reader, "-", index))
				assert.NoError(f, err)
				assert.Equal(f, checksums[0], checksums[1])
				snapshotCount.Add(1)
			}
		})
	}
	f.waitUntil("the snapshots overlap", func() bool { return snapshotCount.Load() > readerCount })
	var group sync.WaitGroup
	for _, pair := range pairs {
		group.Go(func() {
			f.waitUntil("the files are reserved", func() bool { return pair.tryReserve().IsReserved() })
			assert.NoError(f, pair.linkFiles())
		})
	}
	group.Wait()
	close(published)
	readers.Wait()
}

func testCancelledJobWritesNothing(f *fixture) {
	f.putNumbers(1)
	other := f.stagePair("other", true).reserveFiles()
	spec := f.newSpec(mapPhase(`cd "$MOBULA_OUTPUT_DIR"; tee bam bam.index notes`))
	spec.Publish, spec.Overwrite = f.getURL(""), true
	id := f.submitJob(spec)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "is writing") })
	require.NoError(f, f.jobs.CancelJob(f.Context(), f.user, id))
	_, results := f.waitForEnd(id, api.JobCancelled)
	require.Equal(f, []api.TaskErrorCode{api.Cancelled}, listErrorCodes(results))
	require.NoError(f, other.linkFiles())
	f.requirePair("other")
	require.Empty(f, f.listKeys(f.bucket, "notes"))
	require.Empty(f, f.listKeys(jobplan.SharedBucket, id))

	f.waitForEnd(f.retryJob(id, api.Limits{}), api.JobSucceeded)
	f.requirePair("000\n")
}

func testFileHasTheCopiesOfItsBucket(f *fixture) {
	early := f.stagePair("early", true)
	require.NoError(f, f.objects.Member.SetCopiesPerSite(f.Context(), f.bucket.Id, 2))
	require.True(f, early.tryReserve().IsLost)
	require.NoError(f, f.stagePair("late", true).reserveFiles().linkFiles())
	require.Len(f, f.getObject("bam").Blob.Copies, 4)
}

func TestBackupWaitsForATasksLastFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	first, second := f.stagePair("first", true).reserveFiles(), f.stagePair("second", true)
	ended := make(chan error, 1)
	go func() {
		_, err := recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).BeginBackup(t.Context(), nil)
		ended <- err
	}()
	f.waitUntil("the backup has begun", func() bool {
		require.Empty(t, ended, "the backup has not waited for the reserved files")
		return strings.Contains(second.tryReserve().WaitingReason, "backup")
	})
	time.Sleep(blockedTimeout)
	require.Empty(t, ended, "the backup has not waited for the reserved files")
	require.NoError(t, first.linkFiles())
	require.NoError(t, <-ended)
	second.reserveFiles()
}
