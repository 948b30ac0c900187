package topology

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// destroyMetadata empties every metadata disk. With restartsAll, no process remembers the cluster map either.
func (f *topologyFixture) destroyMetadata(restartsAll bool) {
	var stopped, emptied []string
	for _, node := range f.Status.Nodes {
		if slices.Contains(node.Roles, "metadata") {
			stopped, emptied = append(stopped, node.Name), append(emptied, node.DataDirectory)
		} else if restartsAll {
			stopped = append(stopped, node.Name)
		}
	}
	require.NoError(f.t, f.Kill(f.t.Context(), stopped...))
	for _, directory := range emptied {
		require.NoError(f.t, os.RemoveAll(directory))
	}
	require.NoError(f.t, f.Start(f.t.Context(), stopped...))
}

const chainCount = 8

// startChains writes chainCount sequences of keys, each key after the confirmation of its predecessor.
func (f *topologyFixture) startChains() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for chain := range chainCount {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				_, err := f.West.PutObject(ctx, topologyBucket, fmt.Sprintf("chain-%d/%06d", chain, index), []byte(strconv.Itoa(index)), client.PutOptions{})
				assert.True(f.t, err == nil || ctx.Err() != nil, "a write failed during the backup: %v", err)
			}
		})
	}
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		_, _, err := f.East.GetObject(ctx, topologyBucket, "chain-0/000005")
		assert.NoError(t, err)
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestBackupRestoresOneInstantAfterEveryMetadataDiskIsDestroyed(t *testing.T) {
	for name, restartsAll := range map[string]bool{"other nodes run": false, "all nodes restart": true} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
			directory := filepath.Join(t.TempDir(), "backup")
			credentials, err := f.East.CreateUser(ctx, api.User{Name: "alice"})
			require.NoError(t, err)
			stopChains := f.startChains()
			f.runAdmin("backup", directory)
			stopChains()
			_, err = f.East.PutObject(ctx, topologyBucket, "later", harness.GenerateBytes(0, 5000), client.PutOptions{})
			require.NoError(t, err)
			f.requireRefusal("is not empty", "backup", directory)
			f.requireRefusal("no Raft group has lost metadata", "restore", directory)

			f.destroyMetadata(restartsAll)
			require.Len(t, f.previewChange("restore", directory, "--dry-run").Actions, 3)
			f.runAdmin("restore", directory)
			f.waitForHealth()
			f.requireObjects(f.West)
			alice := f.NewClient(client.Config{Endpoints: f.Status.Endpoints[west], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
			require.ErrorContains(t, alice.CreateBucket(ctx, "alice-runs"), "suspended")
			if restartsAll {
				f.requireRefusal("each key must be named", "key", "resume", "--user", "alice")
				f.runAdmin("key", "resume", credentials.AccessKey)
			} else {
				f.runAdmin("key", "resume", "--user", "alice")
			}
			require.NoError(t, alice.CreateBucket(ctx, "alice-runs"))
			for chain := range chainCount {
				var keys []string
				for entry, err := range f.East.ListObjects(ctx, topologyBucket, client.ListOptions{Prefix: fmt.Sprintf("chain-%d/", chain)}) {
					require.NoError(t, err)
					keys = append(keys, entry.Key)
				}
				for index, key := range keys {
					require.Equal(t, fmt.Sprintf("chain-%d/%06d", chain, index), key, "the backup has a write and lacks an earlier one")
				}
			}
			require.NoError(t, f.putNewObject(ctx, f.West, 2<<20))
			report, err := f.East.CollectGarbage(ctx)
			require.NoError(t, err)
			require.GreaterOrEqual(t, report.KeptCount, int64(2), "the copies of the later write are kept")
			f.runAdmin("fsck", "--verify")
		})
	}
}

func TestRestoreVerifiesTheBackupAndReplacesIntactGroupsOnlyWithConsent(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	_, err := f.East.PutObject(ctx, topologyBucket, "later", nil, client.PutOptions{})
	require.NoError(t, err)

	path := filepath.Join(directory, "group-1")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	f.requireRefusal("group-1 is damaged", "restore", directory, "--accept-data-loss", "--yes")
	require.NoError(t, os.WriteFile(path, content, 0o600))

	require.Len(t, f.previewChange("restore", directory, "--accept-data-loss").Actions, 3)
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes")
	f.waitForHealth()
	f.requireObjects(f.West)
	_, _, err = f.West.GetObject(ctx, topologyBucket, "later")
	require.ErrorContains(t, err, "NoSuchKey")
}

// readSalvagedObjects maps each key below lost+found/, less its time and checksum, to its content.
func (f *topologyFixture) readSalvagedObjects(bucket string) map[string][]byte {
	salvaged := map[string][]byte{}
	for entry, err := range f.East.ListObjects(f.t.Context(), bucket, client.ListOptions{}) {
		require.NoError(f.t, err)
		name := strings.TrimPrefix(entry.Key[:strings.LastIndex(entry.Key, "~")], "lost+found/")
		content, _, err := f.West.GetObject(f.t.Context(), bucket, entry.Key)
		require.NoError(f.t, err)
		// Each attempt of a resent write has its own time.
		if previous, isRepeated := salvaged[name]; isRepeated {
			require.True(f.t, bytes.Equal(previous, content), name)
		}
		salvaged[name] = content
	}
	return salvaged
}

// writeEveryKindOfCopy returns the contents by their names in lost+found/.
func (f *topologyFixture) writeEveryKindOfCopy(bucket string) map[string][]byte {
	t, ctx := f.t, f.t.Context()
	expected := map[string][]byte{}
	for key, size := range map[string]int{"empty": 0, "small": 5000, "nested/large": 3 << 20, strings.Repeat("é", 512): 100} {
		content := harness.GenerateBytes(size, size)
		_, err := f.East.PutObject(ctx, bucket, key, content, client.PutOptions{})
		require.NoError(t, err)
		const maxNameSize = 1024 - len("lost+found/~20270131T120000.000Z-01234567")
		name := bucket + "/" + key
		expected[strings.ToValidUTF8(name[:min(len(name), maxNameSize)], "")] = content
	}
	for _, key := range []string{"small", "nested/large"} {
		require.NoError(t, f.West.CopyObject(ctx, bucket, key, bucket, key+".copy"))
		expected[bucket+"/"+key+".copy"] = expected[bucket+"/"+key]
	}
	for _, key := range []string{"completed", "unfinished"} {
		upload, err := f.West.CreateMultipartUpload(ctx, bucket, key, client.PutOptions{})
		require.NoError(t, err)
		content := harness.GenerateBytes(len(key), 2<<20)
		part, err := f.West.UploadPart(ctx, upload, 7, content)
		require.NoError(t, err)
		if key == "unfinished" {
			key += "~upload-" + upload.ID + "/part-00007"
		} else {
			_, err = f.West.CompleteMultipartUpload(ctx, upload, []client.Part{part}, client.PutOptions{})
			require.NoError(t, err)
		}
		expected[bucket+"/"+key] = content
	}
	return expected
}

func TestRestoreSalvagesLaterWritesByName(t *testing.T) {
	// With one node in each site, no hedge leaves a surplus copy.
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.Context()
	directory := t.TempDir()
	credentials, err := f.East.CreateUser(ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	alice := f.NewClient(client.Config{Endpoints: f.Status.Endpoints[west], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
	require.NoError(t, alice.CreateBucket(ctx, "alice-runs"))
	f.runAdmin("backup", directory)
	require.NoError(t, f.East.CreateBucket(ctx, "later"))
	expected := f.writeEveryKindOfCopy("later")
	expected[topologyBucket+"/object-3"] = []byte("replaced")
	harness.PutObjects(t, f.East, map[string][]byte{"object-3": []byte("replaced")})
	_, err = f.East.CollectGarbage(ctx)
	require.NoError(t, err)

	// The gateways' disks are lost too, and with them the audit logs.
	gateways := []string{"east-gateway-1", "east-gateway-2", "west-gateway-1", "west-gateway-2"}
	require.NoError(t, f.Kill(ctx, gateways...))
	for _, name := range gateways {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(name)))
	}
	require.NoError(t, f.Start(ctx, gateways...))
	f.destroyMetadata(false)
	f.runAdmin("restore", directory)
	salvaged := f.readSalvagedObjects("lost-found")
	// The part of the completed upload stays if the collection did not reach it.
	maps.DeleteFunc(salvaged, func(name string, _ []byte) bool { return strings.HasPrefix(name, "later/completed~upload-") })
	require.True(t, maps.EqualFunc(expected, salvaged, bytes.Equal), "salvaged %q", slices.Sorted(maps.Keys(salvaged)))

	require.Contains(t, f.runAdmin("salvage"), "; 0 new objects")
	f.requireRefusal("does not belong to an administrator", "salvage", "s3://alice-runs")
	_, err = f.East.DeleteKeptCopies(ctx)
	require.NoError(t, err)
	require.Equal(t, expected["later/nested/large"], f.readSalvagedObjects("lost-found")["later/nested/large"])
}

func TestRestoreFindsObjectsWhoseCopiesHaveAllMoved(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	var stored *api.ObjectStatus
	harness.WaitUntil(t, func(t *assert.CollectT) {
		var err error
		stored, err = f.East.StatObject(ctx, topologyBucket, "object-3")
		require.NoError(t, err)
		require.Len(t, stored.Copies, 2)
	})
	for _, holder := range stored.Copies {
		f.runAdmin("node", "drain", holder.Node, "--yes")
	}
	harness.WaitUntil(t, func(t *assert.CollectT) {
		moved, err := f.East.StatObject(ctx, topologyBucket, "object-3")
		require.NoError(t, err)
		require.Len(t, moved.Copies, 2)
		for _, holder := range stored.Copies {
			assert.NotContains(t, moved.Copies, holder)
		}
	})
	f.runAdmin("gc")
	f.destroyMetadata(false)
	f.runAdmin("restore", directory)
	f.requireObjects(f.West)
}

func TestRestoreOfAReplacedBackupFailsIfItListsDeletedObjects(t *testing.T) {
	f, replaced := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", replaced)
	require.NoError(t, f.East.DeleteObject(f.t.Context(), topologyBucket, "object-3"))
	require.Contains(t, f.runAdmin("status"), "complete; retains 1 deleted objects, 4.0 KiB")
	f.runAdmin("backup", t.TempDir())
	harness.WaitUntil(t, func(t *assert.CollectT) {
		summary, err := f.East.CheckCopies(f.t.Context(), false, func(*api.FsckProblem) error { return nil })
		require.NoError(t, err)
		assert.EqualValues(t, len(f.getConfirmed())-1, summary.RecordCount)
	})
	require.Contains(t, f.runAdmin("release-backup"), "Released backup")
	require.NotContains(t, f.runAdmin("status"), "retains")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		f.runAdmin("gc")
		status, err := f.East.GetClusterStatus(f.t.Context())
		require.NoError(t, err)
		assert.EqualValues(t, len(f.getConfirmed())-1, findNode(status, "east-storage-1").CopyCount)
	})
	f.destroyMetadata(false)
	f.requireRefusal("1 of its objects are unreadable", "restore", replaced)
}

func TestBackupRestoresTwiceAlthoughReplicasHaveMoved(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	drainNode := func(name string) {
		f.runAdmin("node", "drain", name, "--yes")
		f.waitForNoReplicaData(name)
		f.waitForHealth()
	}
	directory := t.TempDir()
	drainNode("east-metadata-1")
	f.runAdmin("backup", directory)
	drainNode("west-metadata-1")
	for _, restartsAll := range []bool{true, false} {
		f.destroyMetadata(restartsAll)
		f.runAdmin("restore", directory)
		status := f.waitForHealth()
		require.Equal(t, api.NodeDraining, findNode(status, "east-metadata-1").State)
		require.Equal(t, api.StateActive, findNode(status, "west-metadata-1").State)
		f.requireObjects(f.West)
	}
}
