package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestSmallCopyEndsAtRequestDeadline(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "source", "content", nil))
	source, _ := f.readObject(f.east, "source")
	f.Links.SetCuts(link.ParseDirections(f.east.Member.GetTransport().Self().Name + ":west")...)
	var deadline object.RequestDeadline
	ctx := deadline.Begin(t.Context())
	deadline.ExcludeTime(time.Now().Add(time.Minute)) // The deadline has passed.
	err := f.east.DuplicateBlob(ctx, f.bucket, source.Blob)
	// Without the deadline, the copy tries each node of west for seconds, and ends with NotReady.
	require.Equal(t, rpc.Unreachable, rpc.GetCode(err), "%v", err)
}
