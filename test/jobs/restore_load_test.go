package jobs

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

const (
	versionedBucket = "versioned"
	churnedKeyCount = 40
)

// churn overwrites and deletes a few keys, and runs jobs over them. It ignores errors, because nodes fail meanwhile.
type churn struct {
	*harness.Cluster
	// contents maps the size of each body to its bytes. No two bodies have one size.
	contents             sync.Map
	lastSize             atomic.Int64
	writeCount, jobCount atomic.Int64
}

func (c *churn) generateBody(random *rand.Rand) []byte {
	size := 300 + int(c.lastSize.Add(1))
	if random.IntN(40) == 0 {
		size += 1 << 20
	}
	body := harness.GenerateBytes(size, size)
	c.contents.Store(size, body)
	return body
}

func (c *churn) changeObject(ctx context.Context, gateway *client.Client, random *rand.Rand) error {
	name, key := []string{bucket, versionedBucket}[random.IntN(2)], fmt.Sprint("in/", random.IntN(churnedKeyCount))
	switch random.IntN(6) {
	case 0:
		return gateway.DeleteObject(ctx, name, key)
	case 1:
		for version, err := range gateway.ListVersions(ctx, versionedBucket, client.ListOptions{Prefix: key}) {
			if err == nil {
				err = gateway.DeleteVersion(ctx, versionedBucket, version.Key, version.VersionID)
			}
			if err != nil || random.IntN(2) == 0 {
				return err
			}
		}
		return nil
	case 2:
		upload, err := gateway.CreateMultipartUpload(ctx, name, key, client.PutOptions{})
		if err != nil {
			return err
		}
		part, err := gateway.UploadPart(ctx, upload, 1, c.generateBody(random))
		if err == nil {
			_, err = gateway.CompleteMultipartUpload(ctx, upload, []client.Part{part}, client.PutOptions{})
		}
		return err
	}
	_, err := gateway.PutObject(ctx, name, key, c.generateBody(random), client.PutOptions{})
	return err
}

// runJob has pins, intermediate outputs and outputs.
func (c *churn) runJob(ctx context.Context) error {
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "seq 500"}, {Type: api.Reduce, Command: "cat"}},
		Inputs: []string{"s3://runs/in/"},
	})
	if err == nil {
		_, err = c.East.WaitJob(ctx, id, client.WaitOptions{})
	}
	if err == nil {
		err = c.East.RemoveJob(ctx, id)
	}
	return err
}

func (c *churn) start(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	repeat := func(count *atomic.Int64, step func() error) {
		workers.Go(func() {
			for ctx.Err() == nil {
				if step() == nil {
					count.Add(1)
				}
			}
		})
	}
	for seed := range uint64(6) {
		random, gateway := rand.New(rand.NewPCG(seed, 0)), []*client.Client{c.East, c.West}[seed%2]
		repeat(&c.writeCount, func() error { return c.changeObject(ctx, gateway, random) })
	}
	for range 2 {
		repeat(&c.jobCount, func() error { return c.runJob(ctx) })
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

func (c *churn) waitForProgress(t *testing.T) {
	writeCount, jobCount := c.writeCount.Load()+10*churnedKeyCount, c.jobCount.Load()+2
	harness.WaitUntil(t, func(t *assert.CollectT) {
		assert.Greater(t, c.writeCount.Load(), writeCount)
		assert.Greater(t, c.jobCount.Load(), jobCount)
	})
}

func (c *churn) runAdmin(t require.TestingT, arguments ...string) {
	output, err := c.NewCommand(devcluster.East, harness.Binary,
		append([]string{"admin"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestEveryObjectOfABackupUnderLoadIsReadableAfterTheLossOfAllMetadata(t *testing.T) {
	c := &churn{Cluster: harness.StartCluster(t, devcluster.Options{ShardCount: 2, StorageNodes: 2})}
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	require.NoError(t, c.East.CreateBucket(ctx, versionedBucket))
	require.NoError(t, c.East.SetVersioning(ctx, versionedBucket, client.VersioningEnabled))
	stop := c.start(t)
	defer stop()
	c.waitForProgress(t)
	_, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "sleep 3600"}}, Inputs: []string{"s3://runs/in/1*"},
	})
	require.NoError(t, err)
	c.runAdmin(t, "backup", directory)
	c.waitForProgress(t)
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		c.runAdmin(t, "node", "drain", name, "--yes")
		harness.WaitUntil(t, func(t *assert.CollectT) { c.runAdmin(t, "node", "remove", name, "--yes") })
	}
	c.runAdmin(t, "gc")
	var metadataNodes []string
	for _, node := range c.Status.Nodes {
		if node.HasRole("metadata") {
			metadataNodes = append(metadataNodes, node.Name)
		}
	}
	require.NoError(t, c.Kill(ctx, metadataNodes...))
	stop()
	for _, name := range metadataNodes {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
	}
	require.NoError(t, c.Start(ctx, metadataNodes...))
	c.runAdmin(t, "restore", directory, "--no-salvage")

	harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, c.East.CreateBucket(ctx, "copies")) })
	readCount := 0
	for _, name := range []string{bucket, versionedBucket} {
		for version, err := range c.West.ListVersions(ctx, name, client.ListOptions{}) {
			require.NoError(t, err)
			if version.IsDeleteMarker {
				continue
			}
			require.NoError(t, c.West.CopyVersion(ctx, name, version.Key, version.VersionID, "copies", "copy"), "%s/%s", name,
				version.Key)
			actual, _, err := c.West.GetObject(ctx, "copies", "copy")
			require.NoError(t, err)
			expected, _ := c.contents.Load(int(version.Size))
			require.True(t, bytes.Equal(expected.([]byte), actual), "%s/%s", name, version.Key)
			readCount++
		}
	}
	require.Greater(t, readCount, churnedKeyCount)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		jobs, err := c.East.ListJobs(ctx)
		require.NoError(t, err)
		for _, status := range jobs {
			assert.NotEqual(t, api.JobRunning, status.State)
		}
		c.runAdmin(t, "fsck", "--verify")
	})
	require.NoError(t, c.runJob(ctx))
}
