package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// retainedOutcomeCount is the number of recent commands whose resends are recognized.
	// A command whose base version is older than that is refused, never executed again.
	retainedOutcomeCount = 1 << 16
	// retainedChangeCount is the least number of recent row changes that serve deltas.
	// A member that is further behind receives the full map.
	retainedChangeCount = 4096
	// maxRetainedChangeBytes takes precedence over retainedChangeCount.
	maxRetainedChangeBytes = 8 * maxDeltaBytes
)

// stateMachine is the control group's consensus.StateMachine.
type stateMachine struct {
	// working includes the applied commands that are not yet published, and pending holds their rows.
	working *Map
	pending []*clusterpb.Row
	// skippedVersions is set if pending includes a forced topology change or a new epoch.
	skippedVersions bool
	// formatVersion is the highest format version of the applied commands. A command of an earlier version
	// must write exactly the rows that its release wrote: another replica may have applied it before the upgrade.
	formatVersion uint32

	// mutex guards the stores to published, and the fields after it.
	mutex     sync.Mutex
	published atomic.Pointer[Map]
	// rows holds the published rows by database key.
	rows map[string]*clusterpb.Row
	// changes holds every row written after version changesBase, in order.
	changes     []*clusterpb.Row
	changesBase uint64
	changeBytes int

	onPublish func()
}

func newStateMachine(onPublish func()) *stateMachine {
	s := &stateMachine{working: &Map{}, rows: map[string]*clusterpb.Row{}, onPublish: onPublish}
	s.published.Store(s.working)
	return s
}

// getValue returns a copy of the value of key, and whether the key exists.
func getValue(reader pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// loadFormatVersion returns 0 for an empty database.
func loadFormatVersion(reader pebble.Reader) (uint32, error) {
	value, exists, err := getValue(reader, []byte(formatKey))
	if err != nil || !exists {
		return 0, err
	}
	if len(value) != 1 {
		return 0, fmt.Errorf("%w: the control database has format %x", format.ErrUnsupported, value)
	}
	return uint32(value[0]), format.CheckVersion("the control database", uint32(value[0]))
}

// ratchetFormatVersion raises the database's format version to a command's, at the same index on all replicas.
func (s *stateMachine) ratchetFormatVersion(batch *pebble.Batch, commandVersion uint32) error {
	if s.formatVersion >= commandVersion {
		return nil
	}
	s.formatVersion = commandVersion
	return batch.Set([]byte(formatKey), []byte{byte(commandVersion)}, nil)
}

func loadVersion(reader pebble.Reader) (uint64, error) {
	version, exists, err := getValue(reader, []byte(versionKey))
	if err != nil || !exists {
		return 0, err
	}
	if len(version) != 8 {
		return 0, rpc.Errorf(rpc.Corrupt, "map version has %d bytes, expected 8", len(version))
	}
	return binary.BigEndian.Uint64(version), nil
}

// Load implements consensus.StateMachine.
func (s *stateMachine) Load(reader pebble.Reader) (err error) {
	if s.formatVersion, err = loadFormatVersion(reader); err != nil {
		return err
	}
	version, err := loadVersion(reader)
	if err != nil {
		return err
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte(rowPrefix), UpperBound: []byte{rowPrefix[0] + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var rows []*clusterpb.Row
	rowsByKey := map[string]*clusterpb.Row{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		row := &clusterpb.Row{}
		if err := row.UnmarshalVT(iterator.Value()); err != nil {
			return rpc.Errorf(rpc.Corrupt, "decode map row %q: %w", iterator.Key(), err)
		}
		rows = append(rows, row)
		rowsByKey[string(iterator.Key())] = row
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	s.working, s.pending = new(Map).applyRows(version, rows), nil
	s.mutex.Lock()
	s.published.Store(s.working)
	s.rows, s.changes, s.changeBytes, s.changesBase = rowsByKey, nil, 0, version
	s.mutex.Unlock()
	s.onPublish()
	return nil
}

// Apply implements consensus.StateMachine. The result is an encoded clusterpb.Outcome.
func (s *stateMachine) Apply(batch *pebble.Batch, _ uint64, encoded []byte) ([]byte, error) {
	command := &clusterpb.Command{}
	if err := command.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: decode a control command: %w", format.ErrUnsupported, err)
	}
	commandVersion := max(command.FormatVersion, format.Version1)
	if err := format.CheckVersion("a control command", commandVersion); err != nil {
		return nil, err
	}
	if hasUnknownOperation(command) {
		return nil, fmt.Errorf("%w: a control command has an unknown operation", format.ErrUnsupported)
	}
	if amendment := command.GetAmendMap(); amendment != nil {
		// The version stays until the epoch begins.
		return nil, s.amendMap(batch, amendment, commandVersion)
	}
	if outcome, exists, err := findEarlierOutcome(batch, s.working, command); err != nil || exists {
		return outcome, err
	}
	if isVoid, err := hasLaterAttempt(batch, command); err != nil {
		return nil, err
	} else if isVoid {
		return encodeOutcome(nil, rpc.Errorf(rpc.NotReady, "attempt %d of the request is void, because a later one has begun", command.AttemptNumber))
	}
	version := s.working.version + 1
	if command.BaseVersion+retainedOutcomeCount < version {
		return encodeOutcome(nil, rpc.Errorf(rpc.NotReady, "control command of map version %d expired at version %d", command.BaseVersion, version))
	}
	if s.working.version == 0 {
		if len(command.InitialRows) == 0 {
			return encodeOutcome(nil, rpc.Errorf(rpc.NotReady, "the cluster map is not initialized"))
		}
		var err error
		if version, err = s.installInitialRows(batch, command.InitialRows, commandVersion); err != nil {
			return nil, err
		}
	}
	previousFormat := s.formatVersion
	if err := s.ratchetFormatVersion(batch, commandVersion); err != nil {
		return nil, err
	}
	rows, rejection := executeCommand(s.working, version, command)
	if rejection == nil && command.GetChangeTopology().GetForced() {
		version, s.skippedVersions = version+forcedVersionGap, true
	}
	if err := errors.Join(carrySigningTime(batch, command, rows), writeTombstone(batch, command, rows)); err != nil {
		return nil, err
	}
	rows = advancePlacementEpoch(s.working, version, command, rows)
	advanceSiteJoinVersion(s.working, version, command, rows)
	if err := s.writeRows(batch, version, rows); err != nil {
		return nil, err
	}
	if commandVersion >= format.Version4 && (previousFormat < format.Version4 || slices.ContainsFunc(rows, isKeyDeletion)) {
		if err := s.recordInitialKeyRevocation(batch); err != nil {
			return nil, err
		}
	}
	if previousFormat < format.Version5 || slices.ContainsFunc(rows, isKeyRow) {
		if err := s.recordInitialKeyRevocability(batch); err != nil {
			return nil, err
		}
	}
	if commandVersion >= format.Version3 {
		rows = omitLifecycleRules(rows)
	}
	if rejection == nil && isRequestedChange(command) {
		return recordChange(batch, version, command, rows)
	}
	outcome, err := encodeOutcome(rows, rejection)
	if err != nil {
		return nil, err
	}
	return outcome, recordOutcome(batch, version, command.Id, outcome)
}

func (s *stateMachine) writeRows(batch *pebble.Batch, version uint64, rows []*clusterpb.Row) error {
	for _, row := range rows {
		row.Version = version
		encoded, err := row.MarshalVT()
		if err != nil {
			return err
		}
		if row.Deleted {
			err = batch.Delete(encodeRowKey(row), nil)
		} else {
			err = batch.Set(encodeRowKey(row), encoded, nil)
		}
		if err != nil {
			return err
		}
	}
	s.working = s.working.applyRows(version, rows)
	s.pending = append(s.pending, rows...)
	return batch.Set([]byte(versionKey), encodeNumericKey("", version), nil)
}

func encodeOutcomeKey(commandID []byte) []byte { return append([]byte(outcomePrefix), commandID...) }

func encodeOutcome(rows []*clusterpb.Row, rejection error) ([]byte, error) {
	outcome := &clusterpb.Outcome{Code: uint32(rpc.GetCode(rejection))}
	if rejection != nil {
		outcome.Message = rejection.Error()
	} else if len(rows) > 0 && rows[0].GetAccessKey() == nil {
		outcome.Row = rows[0]
	}
	return outcome.MarshalVT()
}

// recordOutcome stores the outcome of the command that produced version, and deletes the one that expires.
func recordOutcome(batch *pebble.Batch, version uint64, commandID, outcome []byte) error {
	err := errors.Join(batch.Set(encodeOutcomeKey(commandID), outcome, nil), batch.Set(encodeNumericKey(sequencePrefix, version), commandID, nil))
	if err != nil || version <= retainedOutcomeCount {
		return err
	}
	expiredKey := encodeNumericKey(sequencePrefix, version-retainedOutcomeCount)
	expiredID, _, err := getValue(batch, expiredKey)
	if err != nil {
		return err
	}
	return errors.Join(batch.Delete(encodeOutcomeKey(expiredID), nil), batch.Delete(expiredKey, nil))
}

// Publish implements consensus.StateMachine.
func (s *stateMachine) Publish(uint64) {
	s.mutex.Lock()
	changed := s.published.Swap(s.working) != s.working
	for _, row := range s.pending {
		if key := string(encodeRowKey(row)); row.Deleted {
			delete(s.rows, key)
		} else {
			s.rows[key] = row
		}
	}
	s.changeBytes += sumRowBytes(s.pending)
	s.changes, s.pending = append(s.changes, s.pending...), nil
	if excess := len(s.changes) - retainedChangeCount; excess > retainedChangeCount || s.changeBytes > maxRetainedChangeBytes {
		excess = max(excess, (len(s.changes)+1)/2)
		s.changeBytes -= sumRowBytes(s.changes[:excess])
		s.changesBase, s.changes = s.changes[excess-1].Version, slices.Clone(s.changes[excess:])
	}
	if s.skippedVersions {
		s.changesBase, s.changes, s.changeBytes, s.skippedVersions = s.working.version, nil, 0, false
	}
	s.mutex.Unlock()
	if changed {
		s.onPublish()
	}
}

func (s *stateMachine) getMap() *Map { return s.published.Load() }

func (s *stateMachine) getVersion() uint64 { return s.getMap().version }

// buildDelta returns the rows that advance a member from cursor to the published map.
func (s *stateMachine) buildDelta(cursor *clusterpb.MapCursor) *clusterpb.MapDelta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(cursor.GetPageStart()) > 0 {
		return s.buildPage(cursor)
	}
	delta := &clusterpb.MapDelta{Version: s.getVersion()}
	include := func(row *clusterpb.Row) {
		if cursor.GetWithCredentials() || !isCredential(row) {
			delta.Rows = append(delta.Rows, row)
		}
	}
	switch since := cursor.GetVersion(); {
	case since >= delta.Version:
	case since == 0 || since < s.changesBase:
		delta.Full = true
		for _, row := range s.rows {
			include(row)
		}
	default:
		first := sort.Search(len(s.changes), func(index int) bool { return s.changes[index].Version > since })
		for _, row := range s.changes[first:] {
			include(row)
		}
	}
	if sumRowBytes(delta.Rows) > maxDeltaBytes {
		return &clusterpb.MapDelta{IsOversized: true}
	}
	return delta
}
