package clustertest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// UseHostImage sets default-image to host.
func UseHostImage(t testing.TB, member *cluster.Member) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	setting := &clusterpb.OperatorSetting{Name: api.DefaultImageSetting, Value: api.HostImage, Image: &clusterpb.Image{}}
	require.NoError(t, member.SetSetting(ctx, setting))
}
