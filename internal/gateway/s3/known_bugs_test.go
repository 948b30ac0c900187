package s3_test

import (
	"net/http"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugDelayedPresignedRequestUndoesALaterWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 1}))
	newUpload := func() *http.Request {
		presigned, err := awss3.NewPresignClient(f.east).PresignPutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: new("key")})
		require.NoError(t, err)
		request, err := http.NewRequest(http.MethodPut, presigned.URL, strings.NewReader("first"))
		require.NoError(t, err)
		return request
	}
	delayed, resend := newUpload(), newUpload()
	require.Equal(t, 200, f.sendRequest(resend).status)
	f.putObject("key", []byte("later"))
	f.sendRequest(delayed)
	content := f.requireStatus(200, "GET", "/key", "").body
	testenv.ExpectBugIf(t, "N131", content != "later", "the delayed request replaced a confirmed write with %q", content)
}
