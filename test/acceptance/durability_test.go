package acceptance

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// writeUntilFault writes from both sites, runs fault in the middle of that load, and returns the confirmed writes.
func writeUntilFault(t *testing.T, c *harness.Cluster, fault func()) map[string][]byte {
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	confirmed := map[string][]byte{"empty": {}, "one-chunk": harness.GenerateBytes(1, 1<<20), "streamed": harness.GenerateBytes(2, 3<<20+1), "multipart": harness.GenerateBytes(3, client.PartSize+5)}
	harness.PutObjects(t, c.West, confirmed)

	ctx, cancel := context.WithCancel(t.Context())
	var mutex sync.Mutex
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 16 {
		writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				key, data := fmt.Sprintf("load/%d/%d", writer, sequence), harness.GenerateBytes(writer<<16+sequence, 4096)
				if _, err := []*client.Client{c.East, c.West}[writer%2].PutObject(ctx, bucket, key, data, client.PutOptions{}); err == nil {
					mutex.Lock()
					confirmed[key] = data
					mutex.Unlock()
				}
			}
		})
	}
	require.Eventually(t, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(confirmed) > 500
	}, harness.RecoveryTimeout, harness.PollInterval)
	fault()
	time.Sleep(time.Second) // Any write that is confirmed after the fault must be readable too.
	return confirmed
}

func requireUnavailable(t assert.TestingT, err error) {
	var reply *client.Error
	if assert.ErrorAs(t, err, &reply) {
		assert.Equal(t, http.StatusServiceUnavailable, reply.Status, reply.Message)
	}
}

func TestConfirmedWritesSurviveSiteLoss(t *testing.T) {
	for lost, surviving := range map[string]string{devcluster.East: devcluster.West, devcluster.West: devcluster.East} {
		t.Run(lost, func(t *testing.T) {
			c := harness.StartCluster(t, devcluster.Options{})
			confirmed := writeUntilFault(t, c, func() { require.NoError(t, c.Kill(t.Context(), lost)) })
			harness.RequireObjects(t, c.NewClient(client.Config{Endpoints: c.Status.Endpoints[surviving]}), confirmed)

			survivor := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[surviving], DisableRetries: true})
			_, err := survivor.PutObject(t.Context(), bucket, "during-outage", []byte("x"), client.PutOptions{})
			requireUnavailable(t, err)
			requireUnavailable(t, survivor.DeleteObject(t.Context(), bucket, "during-outage"))

			c.Restart(devcluster.Options{})
			returned := c.NewClient(client.Config{Endpoints: c.Status.Endpoints[lost]})
			harness.PutObjects(t, returned, map[string][]byte{"after-outage": []byte("x")})
			harness.RequireObjects(t, returned, confirmed)
		})
	}
}

func TestFullRestartLosesNothing(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	confirmed := writeUntilFault(t, c, func() {
		require.NoError(t, c.Kill(t.Context(), devcluster.East, devcluster.West, devcluster.Witness))
	})
	c.Restart(devcluster.Options{})
	harness.RequireObjects(t, c.East, confirmed)

	added := map[string][]byte{"empty": []byte("overwritten"), "added": []byte("added")}
	harness.PutObjects(t, c.East, added)
	maps.Copy(confirmed, added)
	require.NoError(t, c.Down(t.Context()))
	c.Restart(devcluster.Options{})
	harness.RequireObjects(t, c.West, confirmed)
}

func TestIsolatedSiteRefusesReadsAndWrites(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	objects := map[string][]byte{"sample": []byte("ACGT")}
	harness.PutObjects(t, c.East, objects)
	require.NoError(t, c.Partition(t.Context(), "east:west", "east:witness"))
	time.Sleep(5 * time.Second) // The documented time after which the minority refuses everything.

	ctx, isolated := t.Context(), c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.East], DisableRetries: true})
	var requests sync.WaitGroup
	for _, request := range []func() error{
		func() error { _, _, err := isolated.GetObject(ctx, bucket, "sample"); return err },
		func() error { _, _, err := isolated.GetObject(ctx, bucket, "absent"); return err },
		func() error { _, _, err := isolated.GetObject(ctx, "absent-bucket", "sample"); return err },
		func() error { _, _, err := isolated.ListPage(ctx, bucket, client.ListOptions{}, ""); return err },
		func() error { _, err := isolated.ListBuckets(ctx); return err },
		func() error { _, err := isolated.PutObject(ctx, bucket, "new", nil, client.PutOptions{}); return err },
		func() error { return isolated.DeleteObject(ctx, bucket, "absent") },
		func() error { return isolated.CreateBucket(ctx, "new-bucket") },
	} {
		requests.Go(func() { requireUnavailable(t, request()) })
	}
	harness.RequireObjects(t, c.West, objects)
	requests.Wait()

	require.NoError(t, c.Heal(ctx))
	objects["healed"] = []byte("TGCA")
	harness.PutObjects(t, c.East, objects)
	harness.RequireObjects(t, c.West, objects)
}

func TestCutBetweenDataSitesRefusesWritesAndServesReads(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	confirmed := writeUntilFault(t, c, func() { require.NoError(t, c.Partition(t.Context(), "east:west")) })
	for _, endpoints := range c.Status.Endpoints {
		harness.RequireObjects(t, c.NewClient(client.Config{Endpoints: endpoints}), confirmed)
		writer := c.NewClient(client.Config{Endpoints: endpoints, DisableRetries: true})
		_, err := writer.PutObject(t.Context(), bucket, "during-cut", []byte("x"), client.PutOptions{})
		requireUnavailable(t, err)
		requireUnavailable(t, writer.DeleteObject(t.Context(), bucket, "during-cut"))
	}
}

func TestWritesContinueWithoutAnyOneNode(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	for round, node := range []string{"witness-metadata-1", "east-metadata-1", "west-metadata-2", "west-storage-1"} {
		require.NoError(t, c.Pause(node))
		objects := map[string][]byte{"streamed": harness.GenerateBytes(round, 5<<20)}
		for index := range 64 {
			objects[fmt.Sprint("small/", index)] = harness.GenerateBytes(round<<8+index, 4096)
		}
		harness.PutObjects(t, c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.East], DisableRetries: true}), objects)
		harness.RequireObjects(t, c.NewClient(client.Config{Endpoints: c.Status.Endpoints[devcluster.West], DisableRetries: true}), objects)
		require.NoError(t, c.Resume(node))
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
}
