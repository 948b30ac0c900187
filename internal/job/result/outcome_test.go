package result

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func init() { format.Activate(format.Current) }

func TestReusedResultKeepsItsFormatVersion(t *testing.T) {
	plan := &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"cat"}}}}
	task := &jobpb.Task{Input: &metadatapb.PinnedObject{Key: "key"}}
	for version, expected := range map[uint32]uint32{0: format.Current, format.Version4: format.Version4} {
		var row metadatapb.NewResult
		_, err := NewOutcome(plan, task, &jobpb.Result{FormatVersion: version}, &row)
		require.NoError(t, err)
		var stored jobpb.Result
		require.NoError(t, stored.UnmarshalVT(row.Body))
		require.Equal(t, expected, stored.FormatVersion)
	}
}
