package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestPolicyShowsAChangeOfCopiesPerSiteThatWasUndone(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	member := f.objects.Member
	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	before := maintenance.FormatPolicy(member.GetMap())
	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 1))
	require.NoError(t, member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	require.NotEqual(t, before, maintenance.FormatPolicy(member.GetMap()))
}
