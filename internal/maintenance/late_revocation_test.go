package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// rollBackControlGroup takes the steps of a rollback's gateway. Unless it is nil, afterVerification runs between the verification of the keys
// and the new epoch, as the changes do that the earlier epoch confirms while the node with the installed backup is paused.
func (f *fixture) rollBackControlGroup(afterVerification func()) {
	member, transport := f.objects.Member, f.objects.Member.GetTransport()
	request := &consensuspb.BackupRequest{Group: uint32(cluster.ControlGroup), BackupId: member.GetMap().GetVersion()}
	var target rpc.NodeID
	f.waitUntil(func(c *assert.CollectT) {
		target = rpc.ComputeNodeID(f.readStatus().Groups[cluster.ControlGroup].Leader)
		_, err := consensus.BeginBackupMethod.Call(f.ctx, transport, target, request)
		require.NoError(c, err)
		chunk, err := consensus.ReadBackupMethod.Call(f.ctx, transport, target, request)
		require.NoError(c, err)
		require.Empty(c, chunk.NextKey)
		upload := &consensuspb.RestoreChunk{Group: request.Group, BackupId: request.BackupId, Data: chunk.Data, Last: true}
		_, err = consensus.RestoreChunkMethod.Call(f.ctx, transport, target, upload)
		require.NoError(c, err)
	})
	suspendGroup := func() {
		member.InspectHosts(f.ctx, member.GetMap().GetReplicas(cluster.ControlGroup), []consensus.GroupID{cluster.ControlGroup})
	}
	if afterVerification == nil {
		suspendGroup()
	}
	var known *cluster.Map
	f.waitUntil(func(c *assert.CollectT) {
		known = member.GetMap()
		assert.True(c, member.IsKnownMapComplete(f.ctx, known))
	})
	amendment, err := member.NewAmendment(cluster.WithOperator(f.ctx, f.AccessKey))
	require.NoError(f.t, err)
	amendment.Known, amendment.IsKnownComplete = known.MergeKnownRows(known), true
	encoded, err := amendment.MarshalVT()
	require.NoError(f.t, err)

	if afterVerification != nil {
		afterVerification()
	}
	suspendGroup()
	installation := &consensuspb.InstallRequest{Group: request.Group, BackupId: request.BackupId, Amendment: encoded}
	_, err = consensus.InstallBackupMethod.Call(f.ctx, transport, target, installation)
	require.NoError(f.t, err)
	f.waitUntil(func(c *assert.CollectT) {
		assert.Greater(c, member.GetMap().GetPlacementEpoch(), known.GetVersion())
	})
}

func (f *fixture) requireNamingOfKeys() {
	for _, selection := range []api.KeySelection{{All: true}, {User: "alice"}} {
		require.ErrorContains(f.t, f.client.ResumeAccessKeys(f.ctx, selection), "may have undone revocations")
	}
}

func TestResumingAllKeysRevivesNoneThatWasRevokedDuringARollback(t *testing.T) {
	f := newAccessFixture(t)
	revoked := f.CreateUser("alice")
	f.rollBackControlGroup(func() { require.NoError(t, f.newClient(f.WestURL).RevokeAccessKey(f.ctx, revoked.Id)) })
	require.True(t, f.objects.Member.GetMap().GetAccessKey(revoked.Id).GetIsVerified())
	f.requireNamingOfKeys()

	// The next recovery finds no later change, and must not verify the key again.
	f.rollBackControlGroup(nil)
	f.requireNamingOfKeys()
}

func TestResumingAllKeysAfterARollbackNeedsEveryGatewaysMemory(t *testing.T) {
	f := newAccessFixture(t)
	key := f.CreateUser("alice")
	f.rollBackControlGroup(nil)
	require.NoError(t, f.client.ResumeAccessKeys(f.ctx, api.KeySelection{All: true}))
	require.False(t, f.objects.Member.GetMap().GetAccessKey(key.Id).IsSuspended)

	f.rollBackControlGroup(nil)
	f.KillNode("west-gateway-1")
	require.ErrorContains(t, f.objects.Member.ResumeKeys(f.ctx, &clusterpb.KeySelection{}), `gateway "west-gateway-1" does not answer`)
	f.StartNode("west-gateway-1")
	f.requireNamingOfKeys()
}

func TestKnownBugRollbackUndoesALateRevocationOfAnIssuedKey(t *testing.T) {
	f := newAccessFixture(t)
	id, holder := f.issueKey(f.EastURL)
	f.rollBackControlGroup(func() {
		require.NoError(t, f.client.RevokeAccessKey(f.ctx, id))
		_, err := holder.ListUsers(f.ctx)
		require.ErrorContains(t, err, "is revoked")
	})
	testenv.ExpectBugIf(t, "N1200", !f.objects.Member.IsIssuedKeyRevoked(id), "the gateway accepts the revoked key again")
}
