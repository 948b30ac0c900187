package consensus

// At a kindStateHash entry every replica hashes its whole database and sends the result to its
// peers. A replica discards its database if a majority of the voters agree on another hash.
// The scan also verifies every block checksum. If the disk fails a read instead, the replica discards its
// database once one voter has read all of its own: a fault that every replica shares must discard none.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// DefaultStateHashInterval is the default of Config.StateHashInterval.
const DefaultStateHashInterval = time.Hour

func (r *replica) scheduleStateHash() {
	if r.nextStateHashTime == 0 {
		// A random phase keeps the groups of a host from scanning at once.
		interval := r.group.host.config.StateHashInterval
		r.nextStateHashTime = r.loop.now + interval/2 + rand.N(interval)
	} else if r.loop.now >= r.nextStateHashTime {
		r.proposeStateHash()
	}
}

func (r *replica) proposeStateHash() {
	if r.node.Propose([]byte{kindStateHash}) == nil {
		r.nextStateHashTime = 0
	}
}

// startStateHash runs on the applier, just after the entry at index. It skips
// the comparison if the previous scan is still running.
func (g *Group) startStateHash(index uint64) {
	d, err := g.store.acquire(index)
	if err != nil {
		return
	}
	if !d.isHashing.CompareAndSwap(false, true) {
		g.store.release()
		return
	}
	snapshot := d.NewSnapshot()
	go func() {
		defer g.store.release()
		defer d.isHashing.Store(false)
		defer snapshot.Close()
		hash, chunkStart := sha256.New(), time.Now()
		err := scanRows(d, snapshot, func(rows []byte, last bool) error {
			hash.Write(rows)
			if !last {
				// Use at most half a core.
				time.Sleep(time.Since(chunkStart))
				chunkStart = time.Now()
			}
			return nil
		})
		if err == nil {
			g.post(func(r *replica) { r.finishStateHash(d, index, hash.Sum(nil)) })
		} else if d.ctx.Err() == nil {
			g.logger.Error("hashing the database failed", "error", err)
			if IsDiskError(err) && !isEnvironmentError(err) {
				g.post(func(r *replica) {
					r.status.StateHashIndex, r.status.StateHash, r.hashedDatabase, r.hashReadError = index, nil, d, err
					r.compareStateHashes()
				})
			}
		}
	}()
}

func (r *replica) finishStateHash(d *database, index uint64, hash []byte) {
	r.status.StateHashIndex, r.status.StateHash, r.hashedDatabase, r.hashReadError = index, hash, d, nil
	for _, id := range slices.Concat(r.status.Voters, r.status.Learners) {
		if id != r.self {
			r.getPeer(id).getEnvelope().StateHash = &consensuspb.StateHash{Index: index, Hash: hash}
		}
	}
	r.compareStateHashes()
}

func (r *replica) compareStateHashes() {
	counts := map[string]int{}
	for _, p := range r.peers {
		other := p.stateHash
		if other == nil || other.Index != r.status.StateHashIndex || !r.isVoter(p.id) || bytes.Equal(other.Hash, r.status.StateHash) {
			continue
		}
		if r.hashReadError != nil {
			r.hashedDatabase.reportDamage(r.hashReadError)
			return
		}
		if r.status.HashMismatchIndex != other.Index {
			// The status forgets it at the next comparison, and without a majority for one hash no database is discarded.
			r.group.logger.Error(fmt.Sprintf("state hash at index %d differs from a peer's", other.Index), "peer", p.id)
		}
		r.status.HashMismatchIndex = other.Index
		counts[string(other.Hash)]++
		if counts[string(other.Hash)] > len(r.status.Voters)/2 {
			r.hashedDatabase.reportDamage(fmt.Errorf("state hash at index %d is %x, and a majority has %x", other.Index, r.status.StateHash, other.Hash))
		}
	}
}
