package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// balancedGateway is a load balancer's view of one gateway. Its client sends each request once.
type balancedGateway struct {
	client    *client.Client
	isEnabled atomic.Bool
}

// startLoadBalancer returns a function that chooses a gateway whose last readiness probe succeeded.
func startLoadBalancer(ctx context.Context, c *harness.Cluster) func() *client.Client {
	var gateways []*balancedGateway
	for _, endpoints := range c.Status.Endpoints {
		for _, endpoint := range endpoints {
			gateway := &balancedGateway{client: c.NewClient(client.Config{Endpoints: []string{endpoint}, DisableRetries: true})}
			gateways = append(gateways, gateway)
			go func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					status, _ := harness.FetchText(endpoint + "/_mobula/ready")
					gateway.isEnabled.Store(status == http.StatusOK)
				}
			}()
		}
	}
	return func() *client.Client {
		for {
			if gateway := gateways[rand.IntN(len(gateways))]; gateway.isEnabled.Load() || ctx.Err() != nil {
				return gateway.client
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// latencyLog keeps the longest request since the last takeLongest.
type latencyLog struct {
	mutex   sync.Mutex
	longest time.Duration
	count   int
}

func (l *latencyLog) measureRequest(send func() error) error {
	start := time.Now()
	err := send()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.longest, l.count = max(l.longest, time.Since(start)), l.count+1
	return err
}

func (l *latencyLog) takeLongest() (longest time.Duration, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	longest, count, l.longest, l.count = l.longest, l.count, 0, 0
	return longest, count
}

// runWorker overwrites one key and reads it back through another gateway, until isDone.
func runWorker(ctx context.Context, worker, size int, chooseGateway func() *client.Client, log *latencyLog, isDone *atomic.Bool) error {
	key := fmt.Sprint("load/", worker)
	for round := 0; !isDone.Load(); round++ {
		expected := harness.GenerateBytes(round<<8+worker, size)
		if err := log.measureRequest(func() error {
			_, err := chooseGateway().PutObject(ctx, "runs", key, expected, client.PutOptions{})
			return err
		}); err != nil {
			return fmt.Errorf("put %d bytes: %w", size, err)
		}
		if err := log.measureRequest(func() error {
			data, _, err := chooseGateway().GetObject(ctx, "runs", key)
			if err == nil && !bytes.Equal(data, expected) {
				err = fmt.Errorf("%s does not hold the bytes of round %d", key, round)
			}
			return err
		}); err != nil {
			return fmt.Errorf("get %d bytes: %w", size, err)
		}
		time.Sleep(time.Duration(size/(16<<10)) * time.Millisecond) // Bounds the disk space to 16 MB/s for each worker.
	}
	return nil
}

func TestRollingRestartFailsNoRequestAndNoTask(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 2, NodeArguments: []string{"--drain-delay=2500ms"}})
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	const inputCount = 40
	var expectedOutput strings.Builder
	for index := range inputCount {
		line := fmt.Sprintln(index)
		expectedOutput.WriteString(line)
		_, err := c.East.PutObject(t.Context(), "runs", fmt.Sprintf("inputs/%02d", index), []byte(line), client.PutOptions{})
		require.NoError(t, err)
	}

	var isDone atomic.Bool
	var log latencyLog
	load, ctx := errgroup.WithContext(t.Context())
	chooseGateway := startLoadBalancer(ctx, c)
	for worker := range 16 {
		size := 4 << 10
		if worker < 2 {
			size = 3 << 20
		}
		load.Go(func() error { return runWorker(ctx, worker, size, chooseGateway, &log, &isDone) })
	}
	load.Go(func() error {
		for !isDone.Load() {
			command := c.NewCommand(devcluster.West, harness.Binary, "run", "--cpu", "0.1", "--memory", "64MiB", "--map", "sleep 0.3; cat", "s3://runs/inputs/")
			var stderr bytes.Buffer
			command.Stderr = &stderr
			if output, err := command.Output(); err != nil || string(output) != expectedOutput.String() {
				return fmt.Errorf("job printed %q: %w: %s", output, err, &stderr)
			}
		}
		return nil
	})

	for _, node := range c.Status.Nodes {
		if ctx.Err() != nil {
			break
		}
		start := time.Now()
		require.NoError(t, c.Stop(t.Context(), node.Name))
		stopDuration := time.Since(start)
		require.NoError(t, c.Start(t.Context(), node.Name))
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, body := harness.FetchText("http://" + node.MetricsAddress + "/_mobula/ready")
			assert.Equal(t, http.StatusOK, status, body)
		})
		longest, count := log.takeLongest()
		t.Logf("%-20s stopped in %4d ms, ready after %4d ms; longest of %4d requests: %4d ms",
			node.Name, stopDuration.Milliseconds(), time.Since(start).Milliseconds(), count, longest.Milliseconds())
		require.Contains(t, readFile(t, node.Log), "node stopped", "%s was killed before it had stopped", node.Name)
	}
	isDone.Store(true)
	require.NoError(t, load.Wait())
}

// With one storage node in a site, an upload can only succeed if that node waits for it.
func TestStoppingNodesFinishAnUploadInProgress(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	var stopping errgroup.Group
	requireInterruptedUpload(t, c, func() {
		stopping.Go(func() error { return c.Stop(t.Context(), "east-gateway-1", "west-storage-1") })
		harness.WaitUntil(t, func(t *assert.CollectT) {
			_, readiness := harness.FetchText(c.Status.Endpoints[devcluster.West][0] + "/_mobula/ready")
			assert.Contains(t, readiness, "has no live storage node")
		})
	})
	require.NoError(t, stopping.Wait())
}

func TestUploadUsesANodeThatRestartedDuringIt(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	requireInterruptedUpload(t, c, func() {
		require.NoError(t, c.Kill(t.Context(), "west-storage-1"))
		c.Restart(devcluster.Options{})
	})
}

// requireInterruptedUpload calls interrupt in the middle of one PUT to east-gateway-1, and requires that the PUT succeeds.
func requireInterruptedUpload(t *testing.T, c *harness.Cluster, interrupt func()) {
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	// The first half exceeds all buffers between the client and the storage nodes.
	data := harness.GenerateBytes(1, 96<<20)
	body, sender := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Status.Endpoints[devcluster.East][0]+"/runs/large", body)
	require.NoError(t, err)
	request.ContentLength = int64(len(data))
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	credentials := aws.Credentials{AccessKeyID: c.Status.AccessKey, SecretAccessKey: c.Status.SecretKey}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "mobula", time.Now()))
	var upload errgroup.Group
	upload.Go(func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, text)
		}
		return nil
	})
	_, err = sender.Write(data[:len(data)/2])
	require.NoError(t, err)
	interrupt()
	_, writeErr := sender.Write(data[len(data)/2:])
	require.NoError(t, errors.Join(writeErr, sender.Close(), upload.Wait()))
	stored, _, err := c.West.GetObject(t.Context(), "runs", "large")
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, stored))
}
