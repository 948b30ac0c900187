package cluster

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// The known keys have no secrets, as after a restart of the gateway.
func TestAmendmentOfVersion3KeepsOnlyTheRevokedKeysThatAdministratorsNeed(t *testing.T) {
	const bobID = 10
	saved := new(Map).applyRows(20, []*clusterpb.Row{
		newUserRow(NewInitialAdministrator()), newUserRow(&clusterpb.User{Id: bobID, Administrator: true}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "initial", UserId: AdministratorID, Secret: "secret"}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "second", UserId: AdministratorID, Secret: "secret", CreatedUnixMs: 1}),
		newAccessKeyRow(&clusterpb.AccessKey{Id: "bob", UserId: bobID, Secret: "secret", CreatedUnixMs: 2}),
	})
	for name, test := range map[string]struct {
		knownKeys    map[string]uint64
		expectedKeys []string
	}{
		"the other administrator is removed": {map[string]uint64{"later": AdministratorID}, []string{"initial"}},
		"the other administrator remains":    {map[string]uint64{"later": AdministratorID, "bob": bobID}, []string{"initial", "bob"}},
		"the first administrator is removed": {map[string]uint64{"later": bobID}, []string{"bob"}},
		"an earlier key remains":             {map[string]uint64{"second": AdministratorID, "later": bobID}, []string{"second"}},
	} {
		known := new(Map).applyRows(30, nil)
		for id, userID := range test.knownKeys {
			known = known.applyRows(30, []*clusterpb.Row{newAccessKeyRow(&clusterpb.AccessKey{Id: id, UserId: userID})})
		}
		amended := saved.applyRows(saved.version, keepAdministratorKeys(listRevocations(saved, known), saved, known))
		require.ElementsMatch(t, test.expectedKeys, slices.Collect(maps.Keys(amended.accessKeys)), name)
	}
}
