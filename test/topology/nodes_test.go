package topology

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// startSlowPut sends all of one PUT but its last byte, so that its copies are placed. finish sends the rest.
func (f *topologyFixture) startSlowPut(key string, data []byte) (finish func()) {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, f.Status.Endpoints[east][0]+"/"+topologyBucket+"/"+key, reader)
	require.NoError(f.t, err)
	request.ContentLength = int64(len(data))
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	credentials := aws.Credentials{AccessKeyID: f.Status.AccessKey, SecretAccessKey: f.Status.SecretKey}
	require.NoError(f.t, v4.NewSigner().SignHTTP(f.t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", "mobula", time.Now()))
	outcome := make(chan string, 1)
	go func() {
		response, err := new(http.Transport).RoundTrip(request)
		if err != nil {
			outcome <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		outcome <- fmt.Sprint(response.StatusCode, string(body))
	}()
	_, err = writer.Write(data[:len(data)-1])
	require.NoError(f.t, err)
	return func() {
		_, err := writer.Write(data[len(data)-1:])
		require.NoError(f.t, err)
		require.NoError(f.t, writer.Close())
		require.Equal(f.t, "200", <-outcome)
		f.recordWrite(key, data)
	}
}

func TestDrainedNodeIsRemovedWithoutAFailedWrite(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	const drained, remaining = "east-storage-1", "east-storage-2"
	// The upload's copy in east can only be on the node that is drained next.
	f.runAdmin("node", "drain", remaining, "--yes")
	f.requireRefusal("would have 0 live and active storage nodes", "node", "drain", drained, "--yes")
	require.NoError(t, f.putNewObject(t.Context(), f.East, 100))
	finishPut := f.startSlowPut("across-the-fence", harness.GenerateBytes(-1, 24<<20))
	f.runAdmin("node", "undrain", remaining, "--yes")

	stopLoad := f.startLoad(east, west)
	plan := f.previewChange("node", "drain", drained)
	require.Positive(t, plan.CopyCount)
	require.Greater(t, plan.FreeBytes, uint64(plan.ByteCount))
	require.Equal(t, api.StateActive, findNode(f.waitForHealth(), drained).State)
	f.requireRefusal("drain it", "node", "remove", drained, "--yes", "--force")
	f.runAdmin("node", "drain", drained, "--yes")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		plan, err := f.East.RemoveNode(f.t.Context(), drained, api.ChangeRequest{})
		require.NoError(t, err)
		assert.Empty(t, plan.Problems)
	})
	finishPut()
	require.Zero(t, f.previewChange("node", "remove", drained).CopyCount)
	f.runAdmin("node", "remove", drained, "--yes")
	require.Empty(t, stopLoad())
	require.NoError(t, f.checkCopies(east, west))
	f.requireRefusal("has been removed", "node", "undrain", drained, "--yes")
	f.requireRefusal("does not exist", "node", "drain", "east-storage-9")

	require.NoError(t, f.Kill(t.Context(), west, drained))
	f.requireObjects(f.East)
}

func TestDeadNodesAreRemovedOnlyByForce(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2, NodeArguments: []string{"--repair-delay=1h", "--replica-rebuild-delay=1h"}})
	require.Empty(t, f.startLoad(east, west)())
	dead := []string{"west-storage-1", f.findControlReplica(west)}
	require.NoError(t, f.Kill(t.Context(), dead...))
	for _, name := range dead {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assert.False(t, findNode(status, name).Live) })
		f.requireRefusal("force the removal", "node", "remove", name, "--yes")
		f.runAdmin("node", "remove", name, "--yes", "--force")
	}
	f.waitForHealth()
	f.waitForCopies(east, west)
	require.NoError(t, f.Kill(t.Context(), east))
	f.requireObjects(f.West)
}

func TestBucketKeepsTwoCopiesPerSite(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	finishPut := f.startSlowPut("across-the-fence", harness.GenerateBytes(-1, 24<<20))
	output, err := f.NewCommand(east, harness.Binary, "admin", "bucket", "set", "s3://"+topologyBucket, "--copies-per-site", "2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "warning: site east has 2 active storage nodes")
	finishPut()
	status, err := f.West.StatObject(t.Context(), topologyBucket, "across-the-fence")
	require.NoError(t, err)
	require.Len(t, status.Copies, 4)
	f.waitForCopies(east, east, west, west)
	f.requireRefusal("writes need 2", "node", "drain", "east-storage-1")
	f.requireRefusal("does not exist", "bucket", "set", "absent", "--copies-per-site", "2")
	f.runAdmin("bucket", "set", topologyBucket, "--copies-per-site", "1")
	f.waitForCopies(east, west)
	f.requireObjects(f.West)
}
