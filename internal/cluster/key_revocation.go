package cluster

// A revocation deletes the row of an access key. A key that control.key has issued has no row, so the settings list
// it. Every node saves those, so that the list outlives the loss of the control group.

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRevokedIssuedKeyCount bounds the list, which drops the keys that expire first.
const maxRevokedIssuedKeyCount = 1000

// RevokeAccessKey fails with Conflict for the last access key of any administrator.
// Another gateway accepts the key until the change reaches it.
func (m *Member) RevokeAccessKey(ctx context.Context, id string) error {
	return m.RevokeAccessKeyAs(ctx, 0, id)
}

// RevokeAccessKeyAs is RevokeAccessKey that also fails with Conflict for the last key of the user requesterID.
func (m *Member) RevokeAccessKeyAs(ctx context.Context, requesterID uint64, id string) error {
	command := &clusterpb.Command{Operation: &clusterpb.Command_RevokeAccessKey{RevokeAccessKey: id}}
	if format.GetActive() >= format.Version5 {
		command.RequesterId = requesterID
	} else if _, isIssued := pki.ParseIssuedKey(id); isIssued {
		return rpc.Errorf(rpc.Conflict, "an issued key can be revoked only after 'mobula admin upgrade finalize'")
	} else if err := m.GetMap().checkRemainingKey(requesterID, id); err != nil {
		return err
	}
	return m.execute(ctx, command)
}

func revokeAccessKey(m *Map, command *clusterpb.Command) ([]*clusterpb.Row, error) {
	id := command.GetRevokeAccessKey()
	if command.FormatVersion >= format.Version5 {
		if _, isIssued := pki.ParseIssuedKey(id); isIssued {
			settings := proto.CloneOf(m.settings)
			addRevokedIssuedKeys(settings, id)
			return []*clusterpb.Row{newSettingsRow(settings)}, nil
		}
		if err := m.checkRemainingKey(command.RequesterId, id); err != nil {
			return nil, err
		}
	}
	if m.accessKeys[id] == nil {
		return nil, rpc.Errorf(rpc.Absent, "access key %q does not exist", id)
	}
	return deleteAccessKeys(m, []*clusterpb.AccessKey{m.accessKeys[id]})
}

// checkRemainingKey fails if id is the only key with which the user userID can make changes.
func (m *Map) checkRemainingKey(userID uint64, id string) error {
	usable := slices.DeleteFunc(m.ListAccessKeys(userID), func(key *clusterpb.AccessKey) bool {
		return key.IsReadOnly || key.IsSuspended
	})
	if len(usable) == 1 && usable[0].Id == id {
		return rpc.Errorf(rpc.Conflict,
			"access key %q is the caller's only key that can make changes; add another one first", id)
	}
	return nil
}

func (m *Map) canAdminister(key *clusterpb.AccessKey) bool {
	return m.users[key.UserId].GetAdministrator() && !key.IsReadOnly
}

// addRevokedIssuedKeys relies on the IDs, which sort by expiry.
func addRevokedIssuedKeys(settings *clusterpb.Settings, ids ...string) {
	ids = slices.Concat(settings.RevokedIssuedKeys, ids)
	slices.Sort(ids)
	ids = slices.Compact(ids)
	settings.RevokedIssuedKeys = ids[max(0, len(ids)-maxRevokedIssuedKeyCount):]
}

// IsIssuedKeyRevoked also works while the map is lost.
func (m *Member) IsIssuedKeyRevoked(id string) bool {
	_, isRevoked := slices.BinarySearch(m.GetTopology().settings.GetRevokedIssuedKeys(), id)
	return isRevoked
}
