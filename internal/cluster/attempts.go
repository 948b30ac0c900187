package cluster

// A retry of a request that changes the map begins with an empty command, whose ID is the invocation ID and the
// attempt's number. Its row among the retained outcomes voids the commands of the earlier attempts. The command that
// makes the requested change retains its outcome under the invocation ID alone, and that outcome answers the other attempts.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// attemptIDPrefix is not in the alphabet of the random command IDs.
	attemptIDPrefix = "#"
	// deletionIDPrefix and the invocation ID start the ID of a command that begins a bucket's deletion.
	deletionIDPrefix = "%"
	// signingTimePrefix starts the database keys of carrySigningTime.
	signingTimePrefix = "t"
)

func encodeInvocationID(invocationID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(attemptIDPrefix), invocationID)
}

func encodeAttemptID(invocationID uint64, number uint32) []byte {
	return binary.BigEndian.AppendUint32(encodeInvocationID(invocationID), number)
}

func encodeDeletionPrefix(invocationID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(deletionIDPrefix), invocationID)
}

// hasDeletedBucket reports whether an invocation has begun the deletion of a bucket that m no longer has.
// Any request may finish a deletion, and then retains no outcome for that invocation.
func hasDeletedBucket(reader pebble.Reader, m *Map, invocationID uint64) (isDeleted bool, err error) {
	prefix := encodeOutcomeKey(encodeDeletionPrefix(invocationID))
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: append(slices.Clip(prefix), 0xff)})
	if err != nil {
		return false, err
	}
	for valid := iterator.First(); valid && !isDeleted && err == nil; valid = iterator.Next() {
		outcome := &clusterpb.Outcome{}
		err = outcome.UnmarshalVT(iterator.Value())
		bucket := outcome.Row.GetBucket()
		isDeleted = bucket != nil && m.buckets[bucket.Id] == nil
	}
	return isDeleted, errors.Join(err, iterator.Close())
}

// isRequestedChange reports whether command is the last change of the map that a request with an invocation ID makes.
func isRequestedChange(command *clusterpb.Command) bool {
	switch command.Operation.(type) {
	case *clusterpb.Command_CreateBucket, *clusterpb.Command_FinishBucketDeletion, *clusterpb.Command_SetCopiesPerSite,
		*clusterpb.Command_SetVersioning, *clusterpb.Command_SetLifecycle, *clusterpb.Command_CreateUser, *clusterpb.Command_DeleteUser,
		*clusterpb.Command_AddAccessKey, *clusterpb.Command_RevokeAccessKey, *clusterpb.Command_ChangeAccess, *clusterpb.Command_SetNodeCordon,
		*clusterpb.Command_ResumeKeys, *clusterpb.Command_SetSetting, *clusterpb.Command_SetMaintenance,
		*clusterpb.Command_SetObjectLock:
	case *clusterpb.Command_SetNodeState:
		// A removal drains the node first, and is final.
		if command.GetSetNodeState().GetState() == clusterpb.NodeState_NODE_STATE_REMOVED {
			return false
		}
	default:
		return false
	}
	return command.InvocationId != 0 && command.FormatVersion >= format.Version3
}

// findEarlierOutcome returns the outcome of another attempt's change, or of an earlier delivery of command.
func findEarlierOutcome(reader pebble.Reader, m *Map, command *clusterpb.Command) (outcome []byte, exists bool, err error) {
	if isRequestedChange(command) || command.InvocationId != 0 && (command.Operation == nil || command.GetBeginBucketDeletion() != 0) {
		if outcome, exists, err = getValue(reader, encodeOutcomeKey(encodeInvocationID(command.InvocationId))); exists || err != nil {
			return outcome, exists, err
		}
		if isDeleted, err := hasDeletedBucket(reader, m, command.InvocationId); err != nil {
			return nil, false, err
		} else if isDeleted {
			outcome, err = (&clusterpb.Outcome{IsApplied: true}).MarshalVT()
			return outcome, true, err
		}
	}
	return getValue(reader, encodeOutcomeKey(command.Id))
}

// recordChange is recordOutcome for a requested change that has written rows.
func recordChange(batch *pebble.Batch, version uint64, command *clusterpb.Command, rows []*clusterpb.Row) ([]byte, error) {
	outcome := &clusterpb.Outcome{IsApplied: true, AccessKeyId: cmp.Or(command.GetAddAccessKey(), command.GetCreateUser().GetAccessKey()).GetId()}
	if len(rows) > 0 && rows[0].GetAccessKey() == nil && !rows[0].Deleted {
		outcome.Row = rows[0]
	}
	encoded, err := outcome.MarshalVT()
	if err != nil {
		return nil, err
	}
	return encoded, recordOutcome(batch, version, encodeInvocationID(command.InvocationId), encoded)
}

// ConfirmEarlierChange reports whether an attempt of ctx's invocation has made its change, which is then durable in both sites.
// Otherwise it voids the future commands of ctx's attempt and of its duplicates: its row sorts after that of their number.
func (m *Member) ConfirmEarlierChange(ctx context.Context) (isApplied bool, err error) {
	attempt := invocation.GetAttempt(ctx)
	if attempt == nil || attempt.ID == 0 {
		return false, nil
	}
	outcome, err := m.proposeForOutcome(ctx, &clusterpb.Command{Id: append(encodeAttemptID(attempt.ID, attempt.Number), 0)})
	if !outcome.GetIsApplied() {
		return false, err
	}
	return true, m.execute(ctx, &clusterpb.Command{Id: encodeInvocationID(attempt.ID)})
}

// getCreatedKey returns the key that outcome names, with its secret. That is proposed, unless another attempt has created one.
func (m *Member) getCreatedKey(outcome *clusterpb.Outcome, proposed *clusterpb.AccessKey, userID uint64) (*clusterpb.AccessKey, error) {
	key := proposed
	if id := outcome.AccessKeyId; id != "" && id != proposed.Id {
		if key = m.GetMap().GetAccessKey(id); key == nil {
			return nil, rpc.Errorf(rpc.NotReady, "an earlier attempt of the request created access key %q, which has been revoked since", id)
		}
	}
	secret, err := m.OpenSecret(key)
	return &clusterpb.AccessKey{
		Id: key.Id, Secret: secret, UserId: userID, CreatedUnixMs: key.CreatedUnixMs, IsReadOnly: key.IsReadOnly,
	}, err
}

// FenceEarlierAttempts voids the future commands of the attempts before the one of ctx. It does nothing for a first attempt.
func (m *Member) FenceEarlierAttempts(ctx context.Context) error {
	attempt := invocation.GetAttempt(ctx)
	if !attempt.IsRetry() {
		return nil
	}
	return m.execute(ctx, &clusterpb.Command{Id: encodeAttemptID(attempt.ID, attempt.Number)})
}

// attachAttempt gives command the attempt of ctx. It fails if that attempt must not be proposed any more.
func attachAttempt(ctx context.Context, command *clusterpb.Command) error {
	attempt := invocation.GetAttempt(ctx)
	if attempt == nil {
		return nil
	}
	command.InvocationId, command.AttemptNumber = attempt.ID, attempt.Number
	_, err := attempt.CheckClient()
	return err
}

// hasLaterAttempt reports whether a later attempt of command's invocation has begun.
func hasLaterAttempt(reader pebble.Reader, command *clusterpb.Command) (bool, error) {
	if command.InvocationId == 0 {
		return false, nil
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: append(encodeOutcomeKey(encodeAttemptID(command.InvocationId, command.AttemptNumber)), 0),
		UpperBound: append(encodeOutcomeKey(encodeAttemptID(command.InvocationId, 1<<32-1)), 1),
	})
	if err != nil {
		return false, err
	}
	found := iterator.First()
	return found, errors.Join(iterator.Error(), iterator.Close())
}

// carrySigningTime passes the last signing time of a deleted bucket's writes on to the next bucket of that name.
// rows are those of command. Names share 65,536 database rows, which bounds their space and can only make the time later.
func carrySigningTime(batch *pebble.Batch, command *clusterpb.Command, rows []*clusterpb.Row) error {
	signedUnixS := command.GetFinishBucketDeletion().GetLastSignedUnixS()
	if len(rows) == 0 || signedUnixS == 0 && command.GetCreateBucket() == nil {
		return nil
	}
	bucket := rows[len(rows)-1].GetBucket()
	key := encodeNumericKey(signingTimePrefix, xxhash.Sum64String(bucket.Name)>>48)
	value, exists, err := getValue(batch, key)
	if err != nil {
		return err
	}
	if exists {
		signedUnixS = max(signedUnixS, int64(binary.BigEndian.Uint64(value)))
	}
	if command.GetCreateBucket() != nil {
		bucket.PredecessorSignedUnixS = signedUnixS
		return nil
	}
	return batch.Set(key, encodeNumericKey("", uint64(signedUnixS)), nil)
}
