package maintenance_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// waitForReconciliation waits until every storage node's heartbeat says that it lacks nothing.
func (f *fixture) waitForReconciliation() {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) {
		backlog, err := maintenance.GetBacklog(f.ctx, f.objects)
		require.NoError(c, err)
		for _, pending := range backlog {
			assert.True(c, !pending.Reconciling && pending.PendingRepairCount == 0, "%+v", pending)
		}
	})
}

func TestNodeRecoversFromABadDisk(t *testing.T) {
	const damagedNode = "east-storage-1"
	damages := map[string]func(f *fixture, directory, backup string){
		"empty": func(f *fixture, directory, _ string) { require.NoError(f.t, os.RemoveAll(directory)) },
		"rolled back": func(f *fixture, directory, backup string) {
			require.NoError(f.t, os.RemoveAll(directory))
			require.NoError(f.t, os.Rename(backup, directory))
		},
		"bit flips": func(f *fixture, _, _ string) {
			for path := range f.listBlobFiles(damagedNode) {
				for _, offset := range []int64{3, 5000, 20_000} {
					f.flipBit(path, offset)
				}
			}
		},
		"truncated": func(f *fixture, _, _ string) {
			for path := range f.listBlobFiles(damagedNode) {
				require.NoError(f.t, os.Chmod(path, 0o600))
				require.NoError(f.t, os.Truncate(path, 9000))
			}
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{StorageNodesPerSite: 1}, maintenance.Config{})
			directory, backup := f.GetConfig(damagedNode).DataDirectory, filepath.Join(t.TempDir(), "backup")
			f.putObjects("key", 60)
			// A node that stops before it has its first marks cannot rule out a restore, and keeps its orphans.
			f.waitUntil(func(c *assert.CollectT) {
				marks := maintenance.ReadSavedMarks(directory)
				require.NotEmpty(c, marks)
				for _, mark := range marks {
					assert.NotZero(c, mark.Nonce, "mark of group %d", mark.Group)
				}
			})
			f.StopNode(damagedNode)
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			f.StartNode(damagedNode)
			f.WaitReady()
			f.putObjects("key", 30)
			f.putObjects("later", 30)
			f.collectGarbage()
			f.StopNode(damagedNode)
			damage(f, directory, backup)
			f.StartNode(damagedNode)

			// The files are compared without the store, so that no read of this test can trigger the repair.
			f.waitUntil(func(c *assert.CollectT) {
				var stored []string
				for path := range f.listBlobFiles(damagedNode) {
					content, _ := os.ReadFile(path)
					stored = append(stored, string(content))
				}
				for key, data := range f.expected {
					require.True(c, containsAnywhere(stored, string(data)), key)
				}
			})
			f.waitForCopies(oneCopyPerSite)
			f.waitUntil(func(c *assert.CollectT) {
				assert.Equal(c, f.GetNode("west-storage-1").Store.GetUsage().CopyCount, f.GetNode(damagedNode).Store.GetUsage().CopyCount)
			})
			f.restartAndCheckCopies()
		})
	}
}

func TestReadRepairsTheDamageThatItMeets(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	f.waitForReconciliation()
	f.waitForFirstScrub()
	for index, key := range []string{"absent", "corrupt", "corrupt in different chunks"} {
		f.putObject(key, generateBytes(index, largeSize))
	}
	absent := f.getBlob("absent").Copies[0]
	require.NoError(t, f.GetNode(f.getNodeName(absent)).Store.DeleteCopies([]*blobpb.WriteID{absent.Id}))
	f.corruptLargeCopy(f.getBlob("corrupt").Copies[0], 2<<20)
	for index, stored := range f.getBlob("corrupt in different chunks").Copies {
		f.corruptLargeCopy(stored, int64(index)*(3<<20))
	}
	for key, data := range f.expected {
		for _, endpoint := range []string{f.EastURL, f.WestURL} {
			actual, _, err := f.newClient(endpoint).GetObject(f.ctx, bucketName, key)
			require.NoError(t, err, key)
			require.True(t, string(data) == string(actual), key)
		}
	}
	f.waitForCopies(oneCopyPerSite)
}

func TestParityRepairsABlobWhoseCopiesHaveTheSameBadSector(t *testing.T) {
	f, data := newFixture(t, nodetest.Options{}, maintenance.Config{}), generateBytes(1, largeSize)
	f.waitForFirstScrub()
	f.putObject("key", data)
	for _, stored := range f.getBlob("key").Copies {
		f.corruptLargeCopy(stored, 100)
	}
	actual, _, err := f.client.GetObject(f.ctx, bucketName, "key")
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, actual))
	require.Eventually(t, func() bool {
		problems, err := f.runFsck(true)
		return err == nil && len(problems) == 0
	}, time.Minute, 100*time.Millisecond)
}

func TestBlobWithoutAGoodCopyIsAnErrorAndIsKept(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	f.waitForFirstScrub()
	f.putObject("key", generateBytes(1, largeSize))
	for _, stored := range f.getBlob("key").Copies {
		f.corruptLargeCopy(stored, 100)
		f.corruptLargeCopy(stored, 101+12<<10) // Two sectors of one stripe exceed the parity.
	}
	_, _, err := f.client.GetObject(f.ctx, bucketName, "key")
	require.ErrorContains(t, err, "no copy")
	f.collectGarbage()
	problems, err := f.runFsck(false)
	require.NoError(t, err)
	require.Len(t, problems, 2)
	require.Equal(t, api.ProblemCorrupt, problems[0].Kind)
	require.Zero(t, problems[0].IntactCopyCount)

	f.deleteAllObjects()
	f.waitForEmptyDisks()
}

func TestFsckNamesEachKindOfProblem(t *testing.T) {
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	for index, key := range []string{"intact", "missing", "corrupt", "single"} {
		f.putObject(key, generateBytes(index, largeSize))
	}
	problems, err := f.runFsck(true)
	require.NoError(t, err)
	require.Empty(t, problems)

	missing, single := f.getBlob("missing").Copies[0], f.getBlob("single")
	require.NoError(t, f.GetNode("east-storage-1").Store.DeleteCopies([]*blobpb.WriteID{missing.Id}))
	f.corruptLargeCopy(f.getBlob("corrupt").Copies[0], 2<<20)
	require.NoError(t, f.objects.Metadata.RemoveCopy(f.ctx, 0, single, single.Copies[1]))
	newProblem := func(kind, key, site, node string, intactCount int) api.FsckProblem {
		return api.FsckProblem{Kind: kind, URL: "s3://samples/" + key, Owner: "object", Site: site, Node: node, IntactCopyCount: intactCount}
	}
	expected := []api.FsckProblem{
		newProblem(api.ProblemMissing, "missing", "east", "east-storage-1", 1), newProblem(api.ProblemUnderreplicated, "single", "west", "", 1),
	}
	problems, err = f.runFsck(false)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, problems)
	problems, err = f.runFsck(true)
	require.NoError(t, err)
	require.ElementsMatch(t, append(expected, newProblem(api.ProblemCorrupt, "corrupt", "east", "east-storage-1", 1)), problems)

	f.StopNode("east-storage-1")
	problems, err = f.runFsck(true)
	require.NoError(t, err)
	require.Len(t, problems, 5)
	require.Contains(t, problems, newProblem(api.ProblemUnreachable, "missing", "east", "east-storage-1", 1))
}

func TestFsckReportsNothingUnderOverwrites(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{})
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 15 {
			f.putObjects("key", 40)
			_, _ = f.client.CollectGarbage(f.ctx)
		}
	}()
	for running := true; running; {
		select {
		case <-done:
			running = false
		default:
		}
		problems, err := f.runFsck(true)
		assert.NoError(t, err)
		assert.Empty(t, problems)
	}
}

func containsAnywhere(contents []string, data string) bool {
	return slices.ContainsFunc(contents, func(content string) bool { return strings.Contains(content, data) })
}
