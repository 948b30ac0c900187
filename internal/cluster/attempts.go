package cluster

// A retry of a request that changes the map begins with an empty command, whose ID is the invocation ID and the
// attempt's number. Its row among the retained outcomes voids the commands of the earlier attempts.

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
)

const (
	// attemptIDPrefix is not in the alphabet of the random command IDs.
	attemptIDPrefix = "#"
	// signingTimePrefix starts the database keys of carrySigningTime.
	signingTimePrefix = "t"
)

func encodeAttemptID(invocationID uint64, number uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(attemptIDPrefix), invocationID), number)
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
