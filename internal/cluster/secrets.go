package cluster

// A control replica seals each secret key before it enters the log, and cannot open it again. See pki.Keyring.

import (
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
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
