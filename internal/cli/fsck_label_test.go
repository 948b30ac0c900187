package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestFsckNamesANoncurrentVersion(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printFsckProblem(&output, &api.FsckProblem{URL: "s3://runs/a", Owner: "noncurrent_version", VersionID: "null"}))
	require.Contains(t, output.String(), "s3://runs/a (noncurrent version null)")
}
