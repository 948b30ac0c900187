package cluster

// A control replica seals each secret key before it enters the log, and cannot open it again. See pki.Keyring.

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// sealingInterval separates the leader's checks for the clear secrets that version 1 has stored.
	sealingInterval = time.Second
	// maxSealedKeyCount bounds the keys of one command.
	maxSealedKeyCount = 1000
)

// OpenSecret returns the secret of an access key. It works on gateways only.
func (m *Member) OpenSecret(key *clusterpb.AccessKey) (string, error) {
	if key.SealedSecret == nil {
		return key.Secret, nil
	}
	return m.keyring.OpenSecret(key.Id, key.SealedSecret)
}

// BackupKeyScan is the state of CheckBackupKeys between the chunks of one upload. It is safe for concurrent use.
type BackupKeyScan struct {
	mutex                        sync.Mutex
	backupID, chunkCount         uint64
	opensSavedKey, opensLaterKey bool
	hasLaterRecovery             bool
}

// CheckBackupKeys fails at the last chunk of the control group's backup if this gateway
// has received all its chunks, and could authenticate none of its users after the restore.
func (m *Member) CheckBackupKeys(scan *BackupKeyScan, chunk *consensuspb.RestoreChunk) error {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	if chunk.Number == 0 {
		scan.backupID, scan.chunkCount = chunk.BackupId, 0
		scan.opensSavedKey, scan.opensLaterKey, scan.hasLaterRecovery = false, false, false
	}
	if chunk.BackupId != scan.backupID || chunk.Number > scan.chunkCount {
		return nil // Another gateway has received an earlier chunk, which may have a usable key.
	}
	canOpen := func(key *clusterpb.AccessKey) bool {
		_, err := m.OpenSecret(key)
		return err == nil
	}
	userIDs := map[uint64]bool{}
	err := consensus.VisitBackupRows(chunk.Data, func(key, value []byte) {
		row := new(clusterpb.Row)
		if !bytes.HasPrefix(key, []byte(rowPrefix)) || row.UnmarshalVT(value) != nil {
			return
		}
		if saved := row.GetAccessKey(); saved != nil {
			scan.opensSavedKey, userIDs[saved.UserId] = scan.opensSavedKey || canOpen(saved), true
		}
		if settings := row.GetSettings(); settings != nil {
			scan.hasLaterRecovery = settings.RecoveryVersion != m.GetMap().settings.GetRecoveryVersion()
		}
	})
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "a chunk of the control group's backup is damaged: %w", err)
	}
	for _, key := range m.GetMap().accessKeys {
		scan.opensLaterKey = scan.opensLaterKey || userIDs[key.UserId] && canOpen(key)
	}
	scan.chunkCount = max(scan.chunkCount, chunk.Number+1)
	// A restore keeps the later keys of the backup's users, unless another recovery has followed the backup.
	if chunk.Last && !scan.opensSavedKey && (!scan.opensLaterKey || scan.hasLaterRecovery) {
		return rpc.Errorf(rpc.Conflict, "this gateway's secrets.key opens no access key of the backup; append the secrets.key from the time of the backup on every gateway, and restart them")
	}
	return nil
}

// sealSecrets replaces every secret in command.
func (m *Member) sealSecrets(command *clusterpb.Command) (err error) {
	keys := append(command.GetSealSecrets().GetKeys(), command.GetAddAccessKey(), command.GetCreateUser().GetAccessKey())
	for _, row := range command.InitialRows {
		keys = append(keys, row.GetAccessKey())
	}
	for _, key := range keys {
		if key.GetSecret() != "" && err == nil {
			key.SealedSecret, err = m.keyring.SealSecret(key.Id, key.Secret)
			key.Secret = ""
		}
	}
	return err
}

// replaceClearSecrets skips the keys that have been revoked or sealed since the command was built.
func replaceClearSecrets(m *Map, list *clusterpb.AccessKeyList) (rows []*clusterpb.Row) {
	for _, sealed := range list.Keys {
		if key := proto.CloneOf(m.accessKeys[sealed.Id]); key.GetSecret() != "" {
			key.Secret, key.SealedSecret = "", sealed.SealedSecret
			rows = append(rows, newAccessKeyRow(key))
		}
	}
	return rows
}

// runSealing seals the secrets that version 1 has stored, while this node leads the control group.
func (s *ControlServer) runSealing(ctx context.Context) {
	var checked *Map
	for wait.Sleep(ctx, sealingInterval) == nil {
		current := s.machine.getMap()
		if current == checked || !s.IsLeader() {
			continue
		}
		list := &clusterpb.AccessKeyList{}
		for _, key := range current.accessKeys {
			if key.Secret != "" && len(list.Keys) < maxSealedKeyCount {
				list.Keys = append(list.Keys, &clusterpb.AccessKey{Id: key.Id, Secret: key.Secret})
			}
		}
		if len(list.Keys) == 0 {
			checked = current
			continue
		}
		command := &clusterpb.Command{Id: []byte(rand.Text()), BaseVersion: current.version, Operation: &clusterpb.Command_SealSecrets{SealSecrets: list}}
		if _, err := s.propose(ctx, command); err != nil && !rpc.IsTransient(err) {
			s.member.logger.Warn("the stored secret keys were not sealed", "error", err)
		}
	}
}
