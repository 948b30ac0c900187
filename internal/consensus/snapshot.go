package consensus

// A replica that the log cannot bring up to date pulls a copy of a peer's database, from its own
// site if it can. Any replica of its epoch is a valid source, because applied state is committed. The copy is
// built in a separate directory, flushed, and renamed into place.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	chunkTargetBytes = 2 << 20
	// chunkTimeout bounds the wait of either side for the other.
	chunkTimeout = 20 * time.Second
	// maxFetchCount and maxTransferCount bound the snapshots that a host receives and sends at once.
	maxFetchCount    = 4
	maxTransferCount = 16
	// fetchRetryDelay follows an attempt at which every source failed.
	fetchRetryDelay = 500 * time.Millisecond
)

var snapshotMethod = rpc.NewMethod[consensuspb.SnapshotRequest, consensuspb.SnapshotChunk]("consensus.snapshot", rpc.Bulk)

// scanRows passes all rows of snapshot to emit, in chunks that emit may keep.
func scanRows(d *database, snapshot *pebble.Snapshot, emit func(rows []byte, last bool) error) error {
	// An iterator for each chunk, so that none pins memtables and obsolete files for long.
	for start, last := []byte(nil), false; !last; {
		if err := d.ctx.Err(); err != nil {
			return err
		}
		rows, next, err := readRows(snapshot, start)
		if err != nil {
			return err
		}
		start, last = next, next == nil
		if err := emit(rows, last); err != nil {
			return err
		}
	}
	return nil
}

// readRows returns the chunk of rows from start on, and the key after it or nil.
func readRows(snapshot *pebble.Snapshot, start []byte) (rows, next []byte, err error) {
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: start})
	if err != nil {
		return nil, nil, err
	}
	for iterator.First(); iterator.Valid() && len(rows) < chunkTargetBytes; iterator.Next() {
		rows = appendField(appendField(rows, iterator.Key()), iterator.Value())
	}
	if iterator.Valid() {
		next = slices.Clone(iterator.Key())
	}
	return rows, next, iterator.Close()
}

// snapshotService holds a host's transfers.
type snapshotService struct {
	host       *Host
	fetchSlots chan struct{}
	mutex      sync.Mutex
	// transfers holds the outgoing ones. A channel is closed when its scan ends.
	transfers map[uint64]chan *consensuspb.SnapshotChunk
}

func newSnapshotService(host *Host) *snapshotService {
	return &snapshotService{host: host, fetchSlots: make(chan struct{}, maxFetchCount), transfers: map[uint64]chan *consensuspb.SnapshotChunk{}}
}

func (s *snapshotService) serveChunk(ctx context.Context, _ rpc.NodeID, request *consensuspb.SnapshotRequest) (*consensuspb.SnapshotChunk, error) {
	chunks, err := s.getTransfer(request)
	if err != nil {
		return nil, err
	}
	select {
	case chunk := <-chunks:
		if chunk == nil {
			return nil, rpc.Errorf(rpc.NotReady, "snapshot transfer %x was aborted", request.TransferId)
		}
		return chunk, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *snapshotService) getTransfer(request *consensuspb.SnapshotRequest) (chan *consensuspb.SnapshotChunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := request.TransferId
	if chunks := s.transfers[id]; chunks != nil {
		return chunks, nil
	}
	g := s.host.getGroup(GroupID(request.Group))
	switch {
	case g == nil || request.ChunkNumber != 0:
		return nil, rpc.Errorf(rpc.NotReady, "node %s has no snapshot transfer %x of group %d", s.host.self.Name, id, request.Group)
	case len(s.transfers) >= maxTransferCount:
		return nil, rpc.Errorf(rpc.Overloaded, "node %s is sending %d snapshots", s.host.self.Name, len(s.transfers))
	}
	d, err := g.store.acquire(request.MinimumIndex)
	if err != nil {
		return nil, err
	}
	chunks := make(chan *consensuspb.SnapshotChunk)
	s.transfers[id] = chunks
	go func() {
		defer g.store.release()
		if err := produceChunks(d, chunks); err != nil {
			g.logger.Warn("sending a snapshot failed", "error", err)
		}
		close(chunks)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.transfers, id)
	}()
	return chunks, nil
}

func produceChunks(d *database, chunks chan<- *consensuspb.SnapshotChunk) error {
	snapshot := d.NewSnapshot()
	defer snapshot.Close()
	var number uint64
	return scanRows(d, snapshot, func(rows []byte, last bool) error {
		select {
		case chunks <- &consensuspb.SnapshotChunk{ChunkNumber: number, Rows: rows, Last: last}:
			number++
			return nil
		case <-d.ctx.Done():
			return d.ctx.Err()
		case <-time.After(chunkTimeout):
			return fmt.Errorf("chunk %d was not requested within %v", number, chunkTimeout)
		}
	})
}

// startFetch replaces the database with a peer's that includes minimumIndex, unless a fetch is in progress.
func (r *replica) startFetch(minimumIndex uint64) {
	if r.fetchIndex != 0 || r.isIsolated {
		return
	}
	r.fetchIndex = minimumIndex
	g, epoch := r.group, r.getEpoch()
	sources := slices.Collect(maps.Keys(r.peers))
	slices.SortFunc(sources, func(a, b rpc.NodeID) int {
		return cmp.Compare(computeDistance(g.host.config.Transport, a), computeDistance(g.host.config.Transport, b))
	})
	g.goroutines.Go(func() {
		if err := g.fetchSnapshot(sources, epoch, minimumIndex); err != nil && g.ctx.Err() == nil {
			g.logger.Warn("fetching a snapshot failed", "minimum_index", minimumIndex, "error", err)
			select {
			case <-time.After(fetchRetryDelay):
			case <-g.ctx.Done():
			}
		}
		g.post(func(r *replica) { r.fetchIndex = 0 })
	})
}

func (g *Group) fetchSnapshot(sources []rpc.NodeID, epoch, minimumIndex uint64) error {
	select {
	case g.host.snapshots.fetchSlots <- struct{}{}:
		defer func() { <-g.host.snapshots.fetchSlots }()
	case <-g.ctx.Done():
		return g.ctx.Err()
	}
	s := g.store
	errs := []error{errors.New("no peer supplied a snapshot")}
	for _, source := range sources {
		index, err := g.downloadSnapshot(source, epoch, minimumIndex)
		if err != nil {
			errs = append(errs, fmt.Errorf("node %d: %w", source, err), s.fs.RemoveAll(s.getPath(incomingDirectory)))
			continue
		}
		installed := make(chan struct{})
		g.applier.tasks.Push(applyTask{snapshotIndex: index, installed: installed})
		select {
		case <-installed:
		case <-g.ctx.Done():
			return g.ctx.Err()
		}
		g.logger.Info("received a snapshot", "source", source, "index", index)
		if s.appliedIndex.Load() < index {
			return fmt.Errorf("snapshot at index %d was not installed", index)
		}
		return errors.Join(s.fs.RemoveAll(s.getPath(incomingDirectory)), s.fs.RemoveAll(s.getPath(discardedDirectory)))
	}
	return errors.Join(errs...)
}

// downloadSnapshot builds the incoming database and returns its applied index.
func (g *Group) downloadSnapshot(source rpc.NodeID, epoch, minimumIndex uint64) (index uint64, err error) {
	request := &consensuspb.SnapshotRequest{Group: uint32(g.config.ID), TransferId: rand.Uint64(), MinimumIndex: minimumIndex}
	chunk, err := g.requestChunk(source, request)
	if err != nil {
		return 0, err
	}
	if err := g.store.fs.RemoveAll(g.store.getPath(incomingDirectory)); err != nil {
		return 0, err
	}
	d, err := g.store.openDatabase(incomingDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	for !chunk.Last {
		// One chunk is written while the next is in transit.
		written := make(chan error, 1)
		go func(rows []byte) { written <- writeRows(d, rows) }(chunk.Rows)
		request.ChunkNumber++
		chunk, err = g.requestChunk(source, request)
		if err = errors.Join(err, <-written); err != nil {
			return 0, err
		}
	}
	if err := writeRows(d, chunk.Rows); err != nil {
		return 0, err
	}
	if err := d.flush(); err != nil {
		return 0, err
	}
	state, err := g.store.readAppliedState(d)
	if err != nil {
		return 0, err
	}
	// The source may not have been reset since a forced recovery, and then has entries that the group has discarded.
	if GetEpoch(state.term) != epoch {
		return 0, fmt.Errorf("the snapshot at index %d is of recovery epoch %d, expected %d", state.index, GetEpoch(state.term), epoch)
	}
	return state.index, g.checkSnapshotHistory(d, state)
}

func (g *Group) requestChunk(source rpc.NodeID, request *consensuspb.SnapshotRequest) (*consensuspb.SnapshotChunk, error) {
	ctx, cancel := context.WithTimeout(g.ctx, chunkTimeout)
	defer cancel()
	chunk, err := snapshotMethod.Call(ctx, g.host.config.Transport, source, request)
	if err == nil && chunk.ChunkNumber != request.ChunkNumber {
		return nil, fmt.Errorf("received chunk %d, expected %d", chunk.ChunkNumber, request.ChunkNumber)
	}
	return chunk, err
}

func writeRows(d *database, rows []byte) error {
	batch := d.NewBatchWithSize(len(rows))
	defer batch.Close()
	for len(rows) > 0 {
		key, rest, err := cutField(rows)
		if err != nil {
			return err
		}
		var value []byte
		if value, rows, err = cutField(rest); err != nil {
			return err
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
