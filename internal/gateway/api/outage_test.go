package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestGrantIsDowngradedButNotAddedWhileASiteIsLost(t *testing.T) {
	c := nodetest.New(t, nodetest.Options{})
	member, userID := c.GetGateway(clustertest.East).Member, c.CreateUser("alice").UserId
	bucket, err := member.CreateBucket(t.Context(), "runs", cluster.AdministratorID)
	require.NoError(t, err)
	administrator, err := client.New(client.Config{Endpoints: []string{c.EastURL}, AccessKey: c.AccessKey, SecretKey: c.SecretKey, RetryTimeout: time.Second})
	require.NoError(t, err)
	putGrant := func(prefix, permission string) error {
		return administrator.PutGrant(t.Context(), api.Grant{Bucket: bucket.Name, Prefix: prefix, User: "alice", Permission: permission})
	}
	require.NoError(t, putGrant("a/", api.PermissionWrite))
	for _, name := range c.ListNodeNames() {
		if strings.HasPrefix(name, clustertest.West) {
			c.StopNode(name)
		}
	}
	require.ErrorContains(t, putGrant("b/", api.PermissionRead), "ServiceUnavailable")
	require.NoError(t, putGrant("a/", api.PermissionRead))
	current := member.GetMap()
	require.True(t, current.IsAllowed(current.GetUser(userID), bucket, "a/", cluster.PermissionRead))
	require.False(t, current.IsAllowed(current.GetUser(userID), bucket, "a/", cluster.PermissionWrite))
	require.NoError(t, putGrant("a/", api.PermissionRead), "a repeated downgrade")
	require.ErrorContains(t, putGrant("b/", api.PermissionRead), "ServiceUnavailable")
}
