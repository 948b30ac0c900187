package consensus

// A superseded replica restarts empty before it has a copy of the new epoch, whose only member may be lost meanwhile.
// So ResetGroup keeps the end of its log with its database. Until the replica's own log is as current, inspections report
// that state, and a further forced recovery can promote it. It never takes part in Raft in any other way.
//
// The installation of a backup discards the earlier states on purpose, so none from before the epoch's base generation is reported.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// supersededSuffix names the directory of a group whose state a forced recovery has replaced.
	supersededSuffix = ".superseded"
	// supersededLogFile holds a CRC-32 of the rest, a LogRecord as a field, and the Membership after that record.
	supersededLogFile = "superseded-log"
)

// supersededState is a database that ResetGroup has kept, with the log that continues it.
type supersededState struct {
	directory string
	log       *memoryLog
	// membership follows the last entry of log.
	membership *consensuspb.Membership
}

// getSupersededState returns nil if a backup has replaced that state, and once the replica's own log has been as current.
func (r *replica) getSupersededState() *supersededState {
	g := r.group
	if g.superseded != nil && !r.log.getLastID().isBehind(g.superseded.log.getLastID()) {
		g.superseded = nil
	}
	if g.superseded == nil || g.superseded.log.getGeneration() < r.log.getBaseGeneration() {
		return nil
	}
	return g.superseded
}

// encodeSupersededLog takes a stopped replica. It returns nil if the log does not continue the database, or has
// yielded to another lineage of its generation: its terms may exceed those of all later entries.
func (r *replica) encodeSupersededLog() ([]byte, error) {
	generation, _ := SplitTerm(r.log.getLastID().term)
	if supersedingGeneration, _ := SplitTerm(r.supersedingTerm); supersedingGeneration <= generation {
		return nil, nil
	}
	storedIndex := r.log.getStoredIndex()
	membership, err := r.computeMembership(r.log.getLastIndex())
	if err != nil || storedIndex < r.log.base.index || !r.log.contains(r.group.applier.state.entryID) {
		return nil, nil //nolint:nilerr // A log with a malformed entry cannot be promoted, and must not prevent the reset.
	}
	record, recordErr := r.log.buildRecord(storedIndex).MarshalVT()
	encodedMembership, err := membership.MarshalVT()
	payload := append(appendField(nil, record), encodedMembership...)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload)), payload...), errors.Join(recordErr, err)
}

// keepSupersededState moves the directory of a stopped group to group-N.superseded-TIME, unless the replica is empty.
func (h *Host) keepSupersededState(g *Group) error {
	var content []byte
	isEmpty := false
	err := h.runOnLoop(context.Background(), func(done chan<- error) {
		var err error
		content, err = g.replica.encodeSupersededLog()
		isEmpty = g.store.appliedIndex.Load() <= initialEntry.index && (content == nil || g.replica.log.getLastID() == initialEntry)
		done <- err
	})
	if err != nil || isEmpty {
		return err
	}
	disk, directory := h.config.FS, g.store.directory
	if path := g.store.getPath(supersededLogFile); content == nil {
		err = disk.RemoveAll(path)
	} else {
		err = durable.ReplaceFile(disk, path, content)
	}
	if err != nil {
		return err
	}
	// The name differs from that of every database which an earlier reset has kept.
	if err := disk.Rename(directory, fmt.Sprintf("%s%s-%d", directory, supersededSuffix, time.Now().UnixNano())); err != nil {
		return err
	}
	return durable.SyncDirectory(disk, h.config.Directory)
}

// listSupersededDirectories returns the paths that start with pathPrefix.
func (h *Host) listSupersededDirectories(pathPrefix string) (paths []string, err error) {
	names, err := h.config.FS.List(h.config.Directory)
	for _, name := range names {
		if path := h.config.FS.PathJoin(h.config.Directory, name); strings.HasPrefix(path, pathPrefix) && strings.Contains(name, supersededSuffix) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

func (h *Host) readSupersededState(id GroupID, directory string) (*supersededState, error) {
	file, err := h.config.FS.Open(h.config.FS.PathJoin(directory, supersededLogFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if len(content) < crc32.Size || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return nil, fmt.Errorf("%s has a wrong checksum", supersededLogFile)
	}
	record, state := &consensuspb.LogRecord{}, &supersededState{directory: directory, log: newMemoryLog(id), membership: &consensuspb.Membership{}}
	encodedRecord, encodedMembership, err := cutField(content[crc32.Size:])
	if err := errors.Join(err, record.UnmarshalVT(encodedRecord), state.membership.UnmarshalVT(encodedMembership)); err != nil {
		return nil, err
	}
	state.log.replayRecord(record)
	return state, nil
}

// loadSupersededState precedes the opening of the database, and finds the most current state. If the group has no directory
// and its log continues that state, as after the promotion of that state or a crash within a reset, it moves the database back.
func (g *Group) loadSupersededState() error {
	h, directory := g.host, g.store.directory
	paths, err := h.listSupersededDirectories(directory + supersededSuffix)
	if err != nil {
		return err
	}
	for _, path := range paths {
		switch state, err := h.readSupersededState(g.config.ID, path); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			g.logger.Warn("a superseded replica is unreadable", "directory", path, "error", err)
		case g.superseded == nil || g.superseded.log.getLastID().isBehind(state.log.getLastID()):
			g.superseded = state
		}
	}
	if _, err := h.config.FS.Stat(directory); g.superseded == nil || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isContinued := false
	h.loop.call(func() { isContinued = h.loop.getLog(g.config.ID).contains(g.superseded.log.getLastID()) })
	if !isContinued {
		return nil
	}
	g.logger.Warn("continuing from a superseded database", "directory", g.superseded.directory)
	if err := h.config.FS.Rename(g.superseded.directory, directory); err != nil {
		return err
	}
	g.superseded = nil
	return errors.Join(durable.SyncDirectory(h.config.FS, h.config.Directory), h.config.FS.RemoveAll(g.store.getPath(supersededLogFile)))
}

// deleteSupersededLogs keeps a later replica of the group on this host from reporting the states of a removed one.
func (h *Host) deleteSupersededLogs(id GroupID) error {
	paths, err := h.listSupersededDirectories(h.getGroupDirectory(id) + supersededSuffix)
	for _, path := range paths {
		err = errors.Join(err, h.config.FS.RemoveAll(h.config.FS.PathJoin(path, supersededLogFile)), durable.SyncDirectory(h.config.FS, path))
	}
	return err
}

// DeleteSupersededMethod deletes the databases that ResetGroup has kept, except those that are more current than their replica.
var DeleteSupersededMethod = rpc.NewMethod[rpc.Empty, rpc.Empty]("consensus.deleteSuperseded", rpc.Bulk)

func (h *Host) deleteSuperseded(ctx context.Context, _ rpc.NodeID, _ *rpc.Empty) (*rpc.Empty, error) {
	paths, err := h.listSupersededDirectories("")
	if err != nil {
		return nil, err
	}
	if err := h.runOnLoop(ctx, func(done chan<- error) {
		for _, r := range h.loop.replicas {
			if state := r.getSupersededState(); state != nil {
				paths = slices.DeleteFunc(paths, func(path string) bool { return path == state.directory })
			}
		}
		done <- nil
	}); err != nil {
		return nil, err
	}
	for _, path := range paths {
		err = errors.Join(err, h.config.FS.RemoveAll(path))
	}
	return &rpc.Empty{}, err
}
