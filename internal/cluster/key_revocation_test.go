package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestUserKeepsItsLastKey(t *testing.T) {
	for version, expected := range map[uint32]rpc.Code{format.Version4: rpc.OK, format.Version5: rpc.Conflict} {
		r := newTestReplica(t)
		user := r.expect(rpc.OK, buildCreateUser("alice")).GetUser()
		first := r.getMap().ListAccessKeys(user.Id)[0]
		r.expect(rpc.OK, &clusterpb.Command{Operation: &clusterpb.Command_AddAccessKey{
			AddAccessKey: &clusterpb.AccessKey{Id: "second", UserId: user.Id},
		}})
		buildRevocation := func(id string) *clusterpb.Command {
			return &clusterpb.Command{
				FormatVersion: version, RequesterId: user.Id, Operation: &clusterpb.Command_RevokeAccessKey{RevokeAccessKey: id},
			}
		}
		r.expect(rpc.OK, buildRevocation(first.Id))
		r.expect(expected, buildRevocation("second"))
	}
}

func TestListOfRevokedIssuedKeysDropsTheEarliest(t *testing.T) {
	settings := &clusterpb.Settings{}
	formatID := func(index int) string { return fmt.Sprintf("ISSUED0%dXAAAAAAAA", 1_800_000_000+index) }
	for index := maxRevokedIssuedKeyCount; index >= 0; index-- {
		addRevokedIssuedKeys(settings, formatID(index), formatID(maxRevokedIssuedKeyCount))
	}
	require.Len(t, settings.RevokedIssuedKeys, maxRevokedIssuedKeyCount)
	require.Equal(t, formatID(1), settings.RevokedIssuedKeys[0])
}

func TestOnlyAVersion5CommandGivesAUserATimedID(t *testing.T) {
	r, earlier, later := newTestReplica(t), buildCreateUser("alice"), buildCreateUser("bob")
	earlier.FormatVersion, later.FormatVersion = format.Version4, format.Version5
	id := r.expect(rpc.OK, earlier).GetUser().Id
	require.Equal(t, computeID(r.getVersion()), id)
	id = r.expect(rpc.OK, later).GetUser().Id
	require.GreaterOrEqual(t, id, uint64(timedUserFlag))
	require.Equal(t, id, GetIntermediateUser(GetIntermediateBucketID(id)))
	require.Equal(t, id, NewImageBucket(GetImageBucketID(id)).OwnerId)
	require.NotEqual(t, id, computeUserID(r.getMap(), later.GetCreateUser().AccessKey))
}
