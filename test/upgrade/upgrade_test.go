package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/test/harness"
)

const witnessNode = "witness-metadata-1"

// startWriters writes new keys until stop is called. stop adds the confirmed writes to c.objects, and returns the others.
func (c *contents) startWriters() (stop func() map[string][]byte) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var mutex sync.Mutex
	var writers sync.WaitGroup
	confirmed, unconfirmed := map[string][]byte{}, map[string][]byte{}
	for number, writer := range slices.Repeat([]*client.Client{c.East, c.West}, 4) {
		writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				key, data := fmt.Sprint("running-writes/", number, "-", sequence), harness.GenerateBytes(number<<16+sequence, 1000)
				_, err := writer.PutObject(ctx, bucket, key, data, client.PutOptions{})
				mutex.Lock()
				if err == nil {
					confirmed[key] = data
				} else {
					unconfirmed[key] = data
				}
				mutex.Unlock()
			}
		})
	}
	harness.WaitUntil(c.t, func(t *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Greater(t, len(confirmed), 20)
	})
	return func() map[string][]byte {
		cancel()
		writers.Wait()
		maps.Copy(c.objects, confirmed)
		return unconfirmed
	}
}

func TestReleaseClusterOpensWhole(t *testing.T) {
	runForEachRelease(t, testReleaseClusterOpensWhole)
}

func testReleaseClusterOpensWhole(t *testing.T, r release) {
	for name, stopRelease := range map[string]func(*harness.Cluster, context.Context, ...string) error{
		// The databases hold the release's rows.
		"stopped": (*harness.Cluster).Stop,
		// Only the witness has flushed its databases. The current code replays the other replicas' whole logs.
		"killed": (*harness.Cluster).Kill,
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := writeContents(t, startReleaseCluster(t, r)), t.Context()
			expected := c.describe()
			require.Len(t, expected.Jobs, 3)
			require.NotNil(t, expected.Records[expected.Jobs[c.succeededJob].Results[0].Output[len("s3://runs/"):]].Provenance)
			stopWriters := c.startWriters()
			c.startRunningJob()
			require.NoError(t, c.Stop(ctx, witness))
			require.NoError(t, stopRelease(c.Cluster, ctx, east, west))
			unconfirmed := stopWriters()
			require.NoError(t, c.Down(ctx))

			startCurrentBinary(c.Cluster)
			require.Equal(t, expected, c.describe())
			retryID, err := c.East.RetryJob(ctx, c.failedJob, api.RetryRequest{Limits: api.Limits{TimeoutSeconds: 600}})
			require.NoError(t, err)
			for key, written := range unconfirmed {
				if data, _, err := c.East.GetObject(ctx, bucket, key); !client.IsNotFound(err) {
					require.NoError(t, err)
					require.Equal(t, written, data)
				}
			}
			finalizeUpgrade(t, c.Cluster)
			c.completeUpload(c.openUpload, c.firstPart)
			c.requireVersions()
			c.requireGrants()
			c.requireJobOutputs(c.runningJob)
			if r.version < format.Version4 {
				c.requireRerunOutputs(retryID, c.failedJob)
			} else {
				c.requireJobOutputs(retryID)
				require.Equal(t, c.resultsBeforeUpgrade[c.failedJob], c.readOutputs(c.failedJob))
			}

			_, err = c.East.CollectGarbage(ctx)
			require.NoError(t, err)
			harness.RequireObjects(t, c.West, c.objects)
			_, err = c.East.CheckCopies(ctx, true, func(problem *api.FsckProblem) error { return fmt.Errorf("fsck: %+v", problem) })
			require.NoError(t, err)
			requireNoRebuild(t, c.Cluster)
			added, err := c.East.AddAccessKey(ctx, "reader")
			require.NoError(t, err)
			requireEqualReplicas(t, c.Cluster)
			for _, row := range readRows(t, filepath.Join(c.GetDataDirectory(witnessNode), "consensus", "group-0", "state")) {
				for _, secret := range []string{c.Status.SecretKey, c.reader.SecretKey, added.SecretKey} {
					require.NotContains(t, row, fmt.Sprintf("%x", secret), "a secret key is stored in clear")
				}
			}
		})
	}
}

func finalizeUpgrade(t *testing.T, c *harness.Cluster) {
	harness.WaitUntil(t, func(collector *assert.CollectT) {
		status, err := c.East.FinalizeUpgrade(t.Context(), api.FinalizeRequest{})
		require.NoError(collector, err)
		assert.EqualValues(collector, format.Current, status.ActiveVersion)
	})
}

func requireNoRebuild(t *testing.T, c *harness.Cluster) {
	harness.WaitUntil(t, func(collector *assert.CollectT) {
		status, err := c.East.GetClusterStatus(t.Context())
		require.NoError(collector, err)
		assert.Equal(collector, api.HealthHealthy, status.Health, status.Problems)
		for _, group := range status.Groups {
			for _, replica := range group.Replicas {
				assert.Zero(collector, replica.RebuildCount, "%s on %s: %s", group.Name, replica.Node, replica.Detail)
			}
		}
	})
}

// readRows returns the state machine's rows in a stopped replica's database.
func readRows(t *testing.T, directory string) map[string]string {
	options := consensus.NewDatabaseOptions()
	options.ReadOnly = true
	database, err := pebble.Open(directory, options)
	require.NoError(t, err)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	rows := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if iterator.Key()[0] != consensus.ReservedKeyPrefix {
			rows[fmt.Sprintf("%q", iterator.Key())] = fmt.Sprintf("%x", iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	require.NoError(t, database.Close())
	return rows
}

// requireEqualReplicas compares the witness's rows, which the release applied, with those of the other replicas.
// Replicas can stop at different indexes, so a difference counts only if it outlasts restarts.
func requireEqualReplicas(t *testing.T, c *harness.Cluster) {
	const maxAttemptCount = 4
	pending, err := filepath.Glob(filepath.Join(c.GetDataDirectory(witnessNode), "consensus", "group-?"))
	require.NoError(t, err)
	require.Len(t, pending, 3)
	for attempt := 1; len(pending) > 0; attempt++ {
		if attempt > 1 {
			startCurrentBinary(c)
		}
		for _, node := range c.Status.Nodes {
			if !slices.Contains(node.Roles, "metadata") {
				require.NoError(t, c.Kill(t.Context(), node.Name))
			}
		}
		require.NoError(t, c.Down(t.Context()))
		pending = slices.DeleteFunc(pending, func(directory string) bool {
			expected := readRows(t, filepath.Join(directory, "state"))
			others, err := filepath.Glob(filepath.Join(c.GetDataDirectory("*st-metadata-?"), "consensus", filepath.Base(directory), "state"))
			require.NoError(t, err)
			isEqual := slices.ContainsFunc(others, func(other string) bool { return maps.Equal(expected, readRows(t, other)) })
			if !isEqual && attempt == maxAttemptCount {
				require.Equal(t, expected, readRows(t, others[0]), "%s: a command of version 1 must write the rows that version 1 wrote", others[0])
			}
			return isEqual
		})
	}
}

func waitForLogLine(t *testing.T, c *harness.Cluster, node, expected string) {
	harness.WaitUntil(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(c.GetLogPath(node))
		require.NoError(t, err)
		assert.Regexp(t, expected, string(log))
	})
}

func TestReleaseAndCurrentCodeRefuseEachOther(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		if r.version < format.OldestActive {
			testReleaseAndCurrentCodeRefuseEachOther(t, r)
		}
	})
}

func testReleaseAndCurrentCodeRefuseEachOther(t *testing.T, r release) {
	c, ctx := startReleaseCluster(t, r), t.Context()
	release, nodes := c.Options.Binary, []string{"east-storage-1", witnessNode}
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	objects := map[string][]byte{"key": []byte("data")}
	harness.PutObjects(t, c.East, objects)

	// A node that was upgraded alone leaves its directory as it was, and can go back.
	require.NoError(t, c.Stop(ctx, nodes...))
	before := hashDataDirectories(t, c, nodes)
	c.SetBinary(harness.Binary)
	require.NoError(t, c.Start(ctx, nodes...))
	for _, node := range nodes {
		waitForLogLine(t, c, node, fmt.Sprintf(`refused a node of another version.*has protocol version %d, expected \d`, r.version))
	}
	require.NoError(t, c.Stop(ctx, nodes...))
	require.Equal(t, before, hashDataDirectories(t, c, nodes))
	c.SetBinary(release)
	require.NoError(t, errors.Join(c.Start(ctx, nodes...), c.WaitUntilReady(ctx), c.Down(ctx)))
	startCurrentBinary(c)

	// The release refuses the directories, also without their identity files, and leaves them usable.
	require.NoError(t, c.Down(ctx))
	for _, node := range nodes {
		c.SetBinary(release)
		_ = c.Start(ctx, node)
		refusal := "data directory .* has format version "
		if r.version == format.Version1 {
			refusal = "belongs to .*format="
		}
		waitForLogLine(t, c, node, fmt.Sprint(refusal, format.OldestActive))
		require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), "identity")))
		_ = c.Start(ctx, node) // The node may listen before it fails.
		waitForLogLine(t, c, node, fmt.Sprint("format version (is )?", format.OldestActive))
	}
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c)
	harness.RequireObjects(t, c.West, objects)
	requireNoRebuild(t, c)

	require.NoError(t, c.Stop(ctx, "west-scheduler-1"))
	require.NoError(t, os.RemoveAll(c.GetDataDirectory("west-scheduler-1")))
	c.SetBinary(release)
	require.NoError(t, c.Start(ctx, "west-scheduler-1"))
	waitForLogLine(t, c, "west-scheduler-1", fmt.Sprint(`has protocol version \d, expected `, r.version))
}

func hashDataDirectories(t *testing.T, c *harness.Cluster, nodes []string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(c.GetDataDirectory(node), func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			hashes[path] = sha256.Sum256(content)
			return err
		}))
	}
	return hashes
}
