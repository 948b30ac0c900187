package cli

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugK10DeadProducerReplacesObject(t *testing.T) {
	startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://runs")
	putObject(t, "s3://runs/a", "complete")
	producer := exec.Command("sh", "-c", "printf comp; exit 1")
	pipe, err := producer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, producer.Start())
	Execute(t.Context(), []string{"cp", "-", "s3://runs/a"}, pipe, io.Discard, io.Discard)
	require.Error(t, producer.Wait())
	var violation error
	if content := requireSuccess(t, "cat", "s3://runs/a"); content != "complete" {
		violation = fmt.Errorf("the object holds the truncated output %q", content)
	}
	testenv.ExpectBug(t, "K10", violation)
}

func TestKnownBugK36ReservedBucketReachesTheAPI(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	const bucket, key, payloadHash = "_mobula", "v1/admin/users", "UNSIGNED-PAYLOAD"
	request, err := http.NewRequest(http.MethodGet, cluster.EastURL+"/"+bucket+"/"+key, nil)
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	credentials := aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, payloadHash, "s3", "any", time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var violation error
	if response.StatusCode == http.StatusOK {
		violation = fmt.Errorf("GetObject of s3://%s/%s listed the users", bucket, key)
	}
	testenv.ExpectBug(t, "K36", violation)
}
