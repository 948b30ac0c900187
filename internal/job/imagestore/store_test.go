package imagestore_test

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStoreKeepsNoUnreachableObject(t *testing.T) {
	objects := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1}).GetGateway(clustertest.East).Objects
	store, ctx := imagestore.New(objects, slog.New(slog.DiscardHandler)), t.Context()
	listKeys := func(bucketID uint64) (keys []string) {
		page, err := objects.ListObjects(ctx, cluster.NewImageBucket(bucketID), metadata.ListOptions{Limit: 100})
		require.NoError(t, err)
		for _, stored := range page.Objects {
			keys = append(keys, stored.Key)
		}
		return keys
	}
	var content bytes.Buffer
	writer, err := imagefile.NewWriter(&content, imagefile.Config{})
	require.NoError(t, err)
	digest, err := writer.Finish()
	require.NoError(t, err)
	putContent := func(user *clusterpb.User) error {
		return store.PutContent(ctx, user, "base", digest, bytes.NewReader(content.Bytes()), int64(content.Len()))
	}

	t.Run("upload of a deleted user", func(t *testing.T) {
		user, _, err := objects.Member.CreateUser(ctx, "deleted", false)
		require.NoError(t, err)
		require.NoError(t, objects.Member.DeleteUser(ctx, user.Id))
		require.Equal(t, rpc.Denied, rpc.GetCode(putContent(user)))
		require.Empty(t, listKeys(cluster.GetImageBucketID(user.Id)))
	})
	t.Run("concurrent changes of the default", func(t *testing.T) {
		administrator := objects.Member.GetMap().GetUser(cluster.AdministratorID)
		require.NoError(t, putContent(administrator))
		var changes errgroup.Group
		for range 4 {
			changes.Go(func() error {
				for range 3 {
					if err := store.SetDefault(ctx, administrator, "base@"+digest); err != nil && !isLostRace(err) {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, changes.Wait())
		require.Contains(t, listKeys(cluster.DefaultImageBucketID), objects.Member.GetMap().GetDefaultImage().Key)
		require.NoError(t, store.SetDefault(ctx, administrator, api.HostImage))
		require.Empty(t, listKeys(cluster.DefaultImageBucketID))
	})
}

func isLostRace(err error) bool {
	return rpc.GetCode(err) == rpc.Conflict || rpc.GetCode(err) == rpc.NotReady
}
