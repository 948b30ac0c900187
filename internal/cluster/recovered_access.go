package cluster

// A recovery of the control group may undo revocations that no running node has seen. So it suspends every access key
// in the entry that recovers the group, except the key of the administrator who runs it. An administrator must name
// each key to resume it, unless the recovery has verified that it undoes no revocation.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
)

type operatorKey struct{}

// WithOperator names the access key that has signed the request for a recovery.
func WithOperator(ctx context.Context, accessKeyID string) context.Context {
	return context.WithValue(ctx, operatorKey{}, accessKeyID)
}

// NewAmendment returns the amendment that suspends all keys but that of WithOperator. That key is sealed under the
// present secrets.key.
func (m *Member) NewAmendment(ctx context.Context) (*clusterpb.BackupAmendment, error) {
	id, _ := ctx.Value(operatorKey{}).(string)
	amendment, current := &clusterpb.BackupAmendment{SuspendsKeys: true}, m.GetMap()
	if initial := m.config.Administrator; initial != nil && initial.AccessKey == id {
		sealed, err := m.keyring.SealSecret(id, initial.SecretKey)
		key := &clusterpb.AccessKey{Id: id, UserId: AdministratorID, SealedSecret: sealed}
		amendment.Operator = &clusterpb.CreateUser{User: NewInitialAdministrator(), AccessKey: key}
		return amendment, err
	}
	if key := current.accessKeys[id]; key != nil {
		amendment.Operator = &clusterpb.CreateUser{User: current.users[key.UserId], AccessKey: key}
	}
	return amendment, nil
}

// isInitialKey reports whether `mobula init` has generated key.
func isInitialKey(key *clusterpb.AccessKey) bool {
	return key.CreatedUnixMs == 0 && key.UserId == AdministratorID
}

// listSuspensions returns the rows that suspend the keys of saved, and add the operator's if saved lacks it.
// complete has the keys that no confirmed command has revoked, or none if those are unknown.
func listSuspensions(saved, complete *Map, operator *clusterpb.CreateUser) (rows []*clusterpb.Row) {
	for _, key := range saved.accessKeys {
		if key.Id != operator.GetAccessKey().GetId() {
			key = proto.CloneOf(key)
			last := complete.accessKeys[key.Id]
			key.IsSuspended, key.IsVerified = true, last != nil && !last.IsSuspended
			rows = append(rows, newAccessKeyRow(key))
		}
	}
	if operator == nil || isInitialKey(operator.AccessKey) && saved.settings.GetIsInitialKeyRevoked() {
		return rows
	}
	if user := proto.CloneOf(operator.User); saved.users[user.Id] == nil {
		if saved.FindUser(user.Name) != nil {
			user.Name = fmt.Sprint(user.Name, "-", user.Id)
		}
		rows = append(rows, newUserRow(user))
	}
	return append(rows, newAccessKeyRow(operator.AccessKey))
}

// amendAccess keeps the version of the map.
func (s *stateMachine) amendAccess(batch *pebble.Batch, amendment *clusterpb.BackupAmendment) error {
	if !amendment.SuspendsKeys {
		return nil
	}
	known := new(Map).applyRows(amendment.Known.GetVersion(), amendment.Known.GetRows())
	complete, settings := new(Map), proto.CloneOf(s.working.settings)
	// listRevocations repeats only those of a successor.
	if amendment.IsKnownComplete && known.isSuccessorOf(s.working) {
		complete = known
	}
	settings.VerifiedVersion = complete.version
	addRevokedIssuedKeys(settings, known.settings.GetRevokedIssuedKeys()...)
	settings.IsSalvagePending = settings.IsSalvagePending || amendment.NeedsSalvage
	settings.IsInitialKeyRevoked = settings.IsInitialKeyRevoked || known.settings.GetIsInitialKeyRevoked()
	rows := []*clusterpb.Row{newSettingsRow(settings)}
	for _, key := range s.working.ListAccessKeys(AdministratorID) {
		if settings.IsInitialKeyRevoked && isInitialKey(key) {
			rows = append(rows, markDeleted(newAccessKeyRow(&clusterpb.AccessKey{Id: key.Id})))
		}
	}
	if err := s.writeRows(batch, s.working.version, rows); err != nil {
		return err
	}
	if err := s.writeRows(batch, s.working.version, listSuspensions(s.working, complete, amendment.Operator)); err != nil {
		return err
	}
	return s.recordInitialKeyRevocability(batch)
}

// isInitialKeyRevocable reports whether the cluster would keep an administrator without the initial key.
func (m *Map) isInitialKeyRevocable() bool {
	for _, key := range m.accessKeys {
		if m.canAdminister(key) && !isInitialKey(key) {
			return true
		}
	}
	return false
}

// recordInitialKeyRevocability follows a change of the keys, and the first command of format version 5.
func (s *stateMachine) recordInitialKeyRevocability(batch *pebble.Batch) error {
	if s.formatVersion < format.Version5 {
		return nil
	}
	settings := proto.CloneOf(s.working.settings)
	if settings.IsInitialKeyRevocable = s.working.isInitialKeyRevocable(); proto.Equal(settings, s.working.settings) {
		return nil
	}
	return s.writeRows(batch, s.working.version, []*clusterpb.Row{newSettingsRow(settings)})
}

// recordInitialKeyRevocation follows a command that may have deleted the initial key, and the first one of format
// version 4.
func (s *stateMachine) recordInitialKeyRevocation(batch *pebble.Batch) error {
	if s.working.settings.GetIsInitialKeyRevoked() ||
		slices.ContainsFunc(s.working.ListAccessKeys(AdministratorID), isInitialKey) {
		return nil
	}
	settings := proto.CloneOf(s.working.settings)
	settings.IsInitialKeyRevoked = true
	return s.writeRows(batch, s.working.version, []*clusterpb.Row{newSettingsRow(settings)})
}

func isKeyRow(row *clusterpb.Row) bool { return row.GetAccessKey() != nil }

func isKeyDeletion(row *clusterpb.Row) bool { return row.Deleted && isKeyRow(row) }

// CanRecover reports whether this gateway cannot have missed a confirmed revocation of the key id. An issued key's
// needs both sites. The initial key's needs another administrator's key, whose creation needs both sites. That says
// nothing to a site that has been removed, so the operator must also have given this gateway administrator.toml.
func (m *Member) CanRecover(id string) bool {
	if _, isIssued := pki.ParseIssuedKey(id); isIssued {
		return true
	}
	initial := m.config.Administrator
	return initial != nil && initial.AccessKey == id && !m.GetMap().isInitialKeyRevocable() &&
		!m.GetTopology().settings.GetIsInitialKeyRevocable()
}

// restrictsRecoveryKeys reports whether command may end a key's right to run a recovery. A site that is cut off
// afterwards must apply it without a quorum, so its log entry alone is not sufficient.
func restrictsRecoveryKeys(command *clusterpb.Command) bool {
	_, revokesIssuedKey := pki.ParseIssuedKey(command.GetRevokeAccessKey())
	return revokesIssuedKey || command.GetAddAccessKey() != nil || command.GetCreateUser().GetUser().GetAdministrator()
}

// CheckRecoveryKey fails for a key whose revocation or suspension is known, although the cached map may lack it.
// It is for a gateway that cannot read the current map. known is GetKnownMap or CollectKnownMap.
func (m *Member) CheckRecoveryKey(known *Map, id string) error {
	initial, cached := m.config.Administrator, m.GetMap().accessKeys[id]
	isInitial := initial != nil && initial.AccessKey == id || cached != nil && isInitialKey(cached)
	if !isInitial && cached == nil {
		return nil // The caller has no secret for it.
	}
	isRefused := known.version > 0 && (known.accessKeys[id] == nil || known.accessKeys[id].IsSuspended)
	if isRefused || isInitial && m.GetTopology().settings.GetIsInitialKeyRevoked() {
		return rpc.Errorf(rpc.Denied, "access key %q is revoked or suspended; run the recovery with a key from 'mobula admin key issue'", id)
	}
	return nil
}

// GetFirstAdministrator returns the administrator with the lowest ID, or the initial one if the map is lost.
func (m *Map) GetFirstAdministrator() *clusterpb.User {
	if user := m.users[AdministratorID]; user != nil {
		return user
	}
	for _, id := range slices.Sorted(maps.Keys(m.users)) {
		if m.users[id].Administrator {
			return m.users[id]
		}
	}
	return NewInitialAdministrator()
}

// ListSuspendedKeys returns the keys in order of ID.
func (m *Map) ListSuspendedKeys() (keys []*clusterpb.AccessKey) {
	for _, key := range m.accessKeys {
		if key.IsSuspended {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b *clusterpb.AccessKey) int { return cmp.Compare(a.Id, b.Id) })
	return keys
}

func resumeKeys(m *Map, selection *clusterpb.KeySelection) (rows []*clusterpb.Row, err error) {
	if selection.KeyId != "" && m.accessKeys[selection.KeyId] == nil {
		return nil, rpc.Errorf(rpc.Absent, "access key %.80q does not exist", selection.KeyId)
	}
	for _, key := range m.selectSuspendedKeys(selection) {
		key = proto.CloneOf(key)
		key.IsSuspended, key.IsVerified = false, false
		rows = append(rows, newAccessKeyRow(key))
	}
	return rows, nil
}

func (m *Map) selectSuspendedKeys(selection *clusterpb.KeySelection) []*clusterpb.AccessKey {
	return slices.DeleteFunc(m.ListSuspendedKeys(), func(key *clusterpb.AccessKey) bool {
		return cmp.Or(selection.KeyId, key.Id) != key.Id || cmp.Or(selection.UserId, key.UserId) != key.UserId
	})
}

// checkKeysVerified fails with errLaterChange if the recovery may have undone the revocation of one of keys. A rollback
// verifies them before it installs the backup, and if that is interrupted, the earlier epoch confirms changes again.
func (m *Member) checkKeysVerified(ctx context.Context, keys []*clusterpb.AccessKey) error {
	if len(keys) == 0 {
		return nil
	} else if slices.ContainsFunc(keys, func(key *clusterpb.AccessKey) bool { return !key.IsVerified }) {
		return errLaterChange
	}
	return m.checkGatewayVersions(ctx, readEarlierEpochMethod, m.GetMap().settings.GetVerifiedVersion())
}

// ResumeKeys ends the suspension of the selected keys. It fails with Conflict if the cached map has one among them
// that may have been revoked, unless selection names it.
func (m *Member) ResumeKeys(ctx context.Context, selection *clusterpb.KeySelection) error {
	const advice = "each key must be named: repeat the revocations of keys, grants and memberships, " +
		"see 'mobula admin key ls --suspended', and run 'mobula admin key resume ACCESS_KEY...' for the valid ones"
	if selection.KeyId == "" {
		if err := m.checkKeysVerified(ctx, m.GetMap().selectSuspendedKeys(selection)); errors.Is(err, errLaterChange) {
			return rpc.Errorf(rpc.Conflict, "the recovery may have undone revocations, so %s", advice)
		} else if err != nil {
			return fmt.Errorf("%w; until it does, %s", err, advice)
		}
	}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_ResumeKeys{ResumeKeys: selection}})
}

// IsSalvagePending reports whether a recovery may have undone confirmed writes, and no salvage has ended since.
func (m *Map) IsSalvagePending() bool { return m.settings.GetIsSalvagePending() }

func setSalvagePending(m *Map, isPending bool) []*clusterpb.Row {
	if m.IsSalvagePending() == isPending {
		return nil
	}
	settings := proto.CloneOf(m.settings)
	settings.IsSalvagePending, settings.IsSalvageStarted = isPending, false
	return []*clusterpb.Row{newSettingsRow(settings)}
}

// IsSalvageStarted reports whether the pending salvage has begun, and so is running, has failed or was interrupted.
func (m *Map) IsSalvageStarted() bool { return m.settings.GetIsSalvageStarted() }

func startSalvage(m *Map) []*clusterpb.Row {
	if !m.IsSalvagePending() || m.IsSalvageStarted() {
		return nil
	}
	settings := proto.CloneOf(m.settings)
	settings.IsSalvageStarted = true
	return []*clusterpb.Row{newSettingsRow(settings)}
}

// StartSalvage needs a majority only. It does nothing unless a salvage is pending and format version 5 is active.
func (m *Member) StartSalvage(ctx context.Context) error {
	if format.GetActive() < format.Version5 {
		return nil
	}
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_StartSalvage{StartSalvage: true}})
}

// SetSalvagePending needs a majority only.
func (m *Member) SetSalvagePending(ctx context.Context, isPending bool) error {
	return m.execute(ctx, &clusterpb.Command{
		Operation: &clusterpb.Command_SetSalvagePending{SetSalvagePending: isPending},
	})
}
