package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestImageCheckCanFail(t *testing.T) {
	check := func(pinned, output string) error {
		image := &JobImage{Reference: "new", Markers: map[string]string{"old": "marker-1.", "new": "marker-2."}}
		return checkImage(&Job{Image: image, Status: &api.JobStatus{Image: pinned}, Concatenation: output})
	}
	require.Contains(t, imageMapCommand, "print-marker")
	require.NoError(t, check("new", "a marker-2.x\n"))
	require.ErrorContains(t, check("old", "a marker-1.x\n"), "expected new")
	require.ErrorContains(t, check("new", "a marker-2.x\nb marker-1.y\n"), "lacks the marker")
}
