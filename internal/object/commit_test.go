package object_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func startClusterWithBucket(t *testing.T) (*nodetest.Cluster, *object.Service, *clusterpb.Bucket) {
	t.Parallel()
	running := nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1})
	objects := running.GetGateway(clustertest.East).Objects
	bucket, err := objects.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	return running, objects, bucket
}

// cutMetadataNodes separates the data sites' replicas. Bytes still reach both sites, and entries commit through the witness.
func cutMetadataNodes(running *nodetest.Cluster) {
	var cuts []link.Direction
	for _, east := range []string{"east-metadata-1", "east-metadata-2"} {
		for _, west := range []string{"west-metadata-1", "west-metadata-2"} {
			cuts = append(cuts, link.Direction{From: east, To: west}, link.Direction{From: west, To: east})
		}
	}
	running.Links.SetCuts(cuts...)
}

func TestRepeatedCompletionWaitsForBothSites(t *testing.T) {
	running, objects, bucket := startClusterWithBucket(t)
	upload, err := objects.CreateUpload(t.Context(), bucket, "key", nil)
	require.NoError(t, err)
	writer := objects.NewPartWriter(t.Context(), bucket, upload, 1, -1)
	defer writer.Close()
	_, err = writer.Write([]byte("part"))
	require.NoError(t, err)
	_, err = writer.CommitPart(nil)
	require.NoError(t, err)
	completeUpload := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := objects.CompleteUpload(ctx, object.CompleteRequest{Bucket: bucket, Key: "key", UploadID: upload.Id,
			SelectParts: func(_ *metadatapb.Upload, stored []*metadatapb.Part) ([]*metadatapb.Part, *metadatapb.Attributes, error) {
				cutMetadataNodes(running)
				return stored, nil, nil
			}})
		return err
	}

	// requireUnconfirmed repeats the completion, with a longer timeout each time, until a replica has named the missing site.
	requireUnconfirmed := func() {
		for timeout := 2 * time.Second; ; timeout *= 2 {
			err := completeUpload(timeout)
			require.True(t, rpc.IsTransient(err), "error: %v", err)
			if rpc.GetCode(err) == rpc.SiteUnreachable {
				return
			}
			require.Less(t, timeout, clustertest.Timeout, "error: %v", err)
		}
	}
	// The first completion must commit, through the witness, or there is nothing to repeat.
	for start := time.Now(); ; {
		requireUnconfirmed()
		state, err := objects.GetUpload(t.Context(), bucket, "key", upload.Id, false)
		if err == nil && state.Completed != nil {
			break
		}
		require.Less(t, time.Since(start), clustertest.Timeout, "no completion was committed; error: %v", err)
	}
	requireUnconfirmed()
	running.Links.SetCuts()
	require.Eventually(t, func() bool { return completeUpload(clustertest.Timeout) == nil }, clustertest.Timeout, 10*time.Millisecond)
}
