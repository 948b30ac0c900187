package service_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// restorableShardCount exceeds the number of shards that startReusingJob must keep intact.
const restorableShardCount = 6

// restoreFixture returns single shards to a backup.
type restoreFixture struct {
	gatedFixture
	backup          *api.Backup
	backupDirectory string
}

func newRestoreFixture(t *testing.T) *restoreFixture {
	t.Parallel()
	directory := createToolDirectory(t)
	running := nodetest.New(t, nodetest.Options{Jobs: true, ShardCount: restorableShardCount, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		config.TaskSlots, config.ToolDirectories = 2, []string{directory}
	}})
	// The walk of the host's files for --reuse takes long on a busy machine, and a change there would prevent the reuse.
	for _, name := range running.ListNodeNames() {
		job.FindHostChangeMethod.Handle(running.GetNode(name).Member.GetTransport(), func(context.Context, rpc.NodeID, *rpc.Empty) (*jobpb.HostChange, error) {
			return &jobpb.HostChange{}, nil
		})
	}
	return &restoreFixture{gatedFixture: newGatedFixtureOnCluster(t, running, directory)}
}

func (f *restoreFixture) backUpMetadata() {
	administrator, err := client.New(client.Config{Endpoints: []string{f.cluster.EastURL}, AccessKey: f.cluster.AccessKey, SecretKey: f.cluster.SecretKey})
	require.NoError(f, err)
	defer administrator.Close()
	f.backupDirectory = f.TempDir()
	f.backup, err = administrator.BackUpMetadata(f.Context(), f.backupDirectory)
	require.NoError(f, err)
}

// installBackup takes the steps of a restore for one shard. It ends no job in the others, so a test decides when its job ends.
func (f *restoreFixture) installBackup(ctx context.Context, shardID uint32) error {
	member, group := f.objects.Member, cluster.GetShardGroup(shardID)
	replicas, saved := member.GetMap().GetReplicas(group), f.backup.Groups[group]
	target := replicas[slices.IndexFunc(replicas, func(id rpc.NodeID) bool { return member.GetMap().GetNode(id).Site == clustertest.East })]
	backupID, err := strconv.ParseUint(f.backup.ID, 16, 64)
	require.NoError(f, err)
	data, err := os.ReadFile(filepath.Join(f.backupDirectory, fmt.Sprintf("group-%d", group)))
	require.NoError(f, err)
	for chunk := (&consensuspb.RestoreChunk{Group: uint32(group), BackupId: backupID}); !chunk.Last; chunk.Number++ {
		end := 4 + binary.BigEndian.Uint32(data)
		chunk.Data, data = data[4:end], data[end:]
		chunk.Last = len(data) == 0
		if _, err := consensus.RestoreChunkMethod.Call(ctx, member.GetTransport(), target, chunk); err != nil {
			return err
		}
	}
	amendment := &metadatapb.Backup{}
	require.NoError(f, amendment.UnmarshalVT(saved.StagedWrites))
	amendment.Id, amendment.Index = backupID, saved.Index
	request := &consensuspb.InstallRequest{Group: uint32(group), BackupId: backupID}
	request.Amendment, err = amendment.MarshalVT()
	require.NoError(f, err)
	member.InspectHosts(ctx, replicas, []consensus.GroupID{group})
	_, err = consensus.InstallBackupMethod.Call(ctx, member.GetTransport(), target, request)
	return err
}

// restoreShard returns once the restored shard confirms writes in both sites.
func (f *restoreFixture) restoreShard(shardID uint32) {
	ctx, cancel := context.WithTimeout(f.Context(), 3*waitTimeout)
	defer cancel()
	f.waitUntil("the backup is installed", func() bool { return f.installBackup(ctx, shardID) == nil })
	f.waitUntil("the restored shard serves", func() bool {
		state, err := f.objects.Metadata.GetRecoveryState(ctx, shardID)
		return err == nil && state.RestoredIndex > 0 && f.objects.Metadata.OpenJob(ctx, "probe") == nil
	})
}

func (f *restoreFixture) computeKeyShard(key string) uint32 {
	return f.objects.Metadata.ComputeShard(f.bucket.Id, key)
}

func (f *restoreFixture) computeRecordShard(id string) uint32 {
	return f.objects.Metadata.ComputeShard(0, id)
}

func (f *restoreFixture) computeResultShard(id, inputKey string) uint32 {
	task := &jobpb.Task{Input: &metadatapb.PinnedObject{BucketId: f.bucket.Id, Key: inputKey}}
	jobplan.NewTaskNumbering(f.objects.Metadata, f.getRecord(id).Plan, 0, 1).NumberTask(task)
	return task.Shard
}

// reusingJob has reused a file in each shard for in/a, and its task of in/b waits for the gate.
type reusingJob struct {
	id      string
	request *api.SubmitRequest
	// shardID has fileKey, which the backup lacks, and neither the job's record nor its results nor in/b.
	shardID uint32
	fileKey string
}

func (f *restoreFixture) startReusingJob() reusingJob {
	names := make([]string, restorableShardCount)
	for index := 0; slices.Contains(names, ""); index++ {
		names[f.computeKeyShard(fmt.Sprint("published/", index))] = strconv.Itoa(index)
	}
	f.putObjects(map[string]string{"in/a": "a", "in/b": "b"})
	f.backUpMetadata()
	spec := f.newPublishingSpec(mapPhase(`if [ "$(cat)" = a ]; then cd "$MOBULA_OUTPUT_DIR"; touch ` + strings.Join(names, " ") + "; else " + f.gateCommand + "; fi"))
	spec.Inputs = []string{f.getURL("in/a")}
	spec = f.runFirstJob(spec)
	f.waitUntil("the first job is cleaned up", func() bool { return f.getRecord(spec.Reuse).CleanedUp })
	spec.Inputs = []string{f.getURL("in/")}
	request := &api.SubmitRequest{Spec: spec, Token: "token"}
	id, err := f.jobs.SubmitJob(f.Context(), f.user, request)
	require.NoError(f, err)
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.SucceededCount == 1 && status.RunningCount == 1 })
	intact := []uint32{f.computeRecordShard(spec.Reuse), f.computeRecordShard(id), f.computeResultShard(id, "in/a"), f.computeResultShard(id, "in/b"), f.computeKeyShard("in/b")}
	var shardID uint32
	for slices.Contains(intact, shardID) {
		shardID++
	}
	return reusingJob{id, request, shardID, "published/" + names[shardID]}
}

// waitForFinalRecord requests no status, which would verify a success itself.
func (f *restoreFixture) waitForFinalRecord(id string) *jobpb.Record {
	f.waitUntil("the job has ended", func() bool { return job.HasEnded(f.getRecord(id)) })
	return f.getRecord(id)
}

func TestStatusFailsAJobWhoseReusedFileWasUndone(t *testing.T) {
	f := newRestoreFixture(t)
	reusing := f.startReusingJob()
	f.openGate()
	f.waitForEnd(reusing.id, api.JobSucceeded)
	f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(reusing.id).CleanedUp })
	f.restoreShard(reusing.shardID)
	status := f.waitForStatus(reusing.id, func(*api.JobStatus) bool { return true })
	require.Equal(t, api.JobFailed, status.State)
	require.Contains(t, status.Error, "may have undone "+f.getURL(reusing.fileKey)+",")
}

func TestJobFailsAtItsEndIfAReusedFileWasUndone(t *testing.T) {
	f := newRestoreFixture(t)
	reusing := f.startReusingJob()
	f.restoreShard(reusing.shardID)
	f.openGate()
	record := f.waitForFinalRecord(reusing.id)
	require.Equal(t, jobpb.State_STATE_FAILED, record.State)
	require.Contains(t, record.Error, "may have undone "+f.getURL(reusing.fileKey)+",")
}

func TestKnownBugResentTokenHidesAnUndoneReusedFile(t *testing.T) {
	f := newRestoreFixture(t)
	reusing := f.startReusingJob()
	f.restoreShard(reusing.shardID)
	f.waitUntil("the token is resent", func() bool {
		_, err := f.jobs.SubmitJob(t.Context(), f.user, reusing.request)
		return !rpc.IsTransient(err)
	})
	f.openGate()
	status := f.waitForStatus(reusing.id, func(status *api.JobStatus) bool { return status.State.IsFinal() })
	_, err := f.objects.GetObject(t.Context(), f.bucket, reusing.fileKey)
	testenv.ExpectBugIf(t, "N1247", status.State == api.JobSucceeded && errors.Is(err, metadata.ErrNoSuchKey),
		"the job has succeeded without %s", reusing.fileKey)
}

func TestReuseNamesTheStaleFilesOfAJobWithLostResults(t *testing.T) {
	f := newRestoreFixture(t)
	var spec api.JobSpec
	var shardID uint32
	// The IDs of the bucket and the job decide whether the result's shard also has the record or the file.
	for isSeparate := false; !isSeparate; {
		f.fixture = newFixture(t, f.cluster)
		f.putObjects(map[string]string{"in/a": "first\n"})
		f.backUpMetadata()
		spec = f.newPublishingSpec(mapPhase(writeLineFiles))
		spec.Overwrite = true
		spec = f.runFirstJob(spec)
		f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(spec.Reuse).CleanedUp })
		shardID = f.computeResultShard(spec.Reuse, "in/a")
		isSeparate = shardID != f.computeRecordShard(spec.Reuse) && shardID != f.computeKeyShard("published/first")
	}
	f.restoreShard(shardID)
	f.putObjects(map[string]string{"in/a": "second\n"})
	f.requireStaleFiles(spec, "first")
	require.Equal(t, "first second", f.listPublishedNames())
}
