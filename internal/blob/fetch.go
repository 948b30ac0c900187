package blob

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxCopyCount is the width of a fetch's bit sets.
	maxCopyCount = 64
	// A chunk is also requested from the next copy after this wait. Later
	// chunks queue behind the read-ahead of others, so they wait longer.
	firstHedgeDelay  = 60 * time.Millisecond
	streamHedgeDelay = time.Second
)

// The rank of a source is its distance plus its penalties. The lowest rank is read.
const (
	slowPenalty    = 4
	suspectPenalty = 8
	failurePenalty = 16
)

// source is one reader's knowledge of one copy.
type source struct {
	copy     *blobpb.Copy
	distance rpc.Distance
	lease    *heldLease
	// isSlow is set by a hedge and cleared by the next reply, so a reader returns to the nearest copy.
	isSlow, hasFailed, isReported atomic.Bool
}

func (c *Client) makeSources(blob *blobpb.Blob) []source {
	sources := make([]source, len(blob.Copies))
	for i, stored := range blob.Copies {
		sources[i].copy, sources[i].distance = stored, c.transport.GetDistance(rpc.NodeID(stored.Node))
	}
	return sources
}

func (s *source) getRank(transport *rpc.Transport) int {
	rank := int(s.distance)
	if s.isSlow.Load() || transport.IsSlow(rpc.NodeID(s.copy.Node)) {
		rank += slowPenalty
	}
	if transport.IsSuspect(rpc.NodeID(s.copy.Node)) {
		rank += suspectPenalty
	}
	if s.hasFailed.Load() {
		rank += failurePenalty
	}
	return rank
}

// fetch is the attempts to read one chunk. Each chunk may try every copy, so
// a blob is readable as long as each chunk is intact somewhere. A damaged copy is tried again last, with its parity.
type fetch struct {
	offset, length int64
	// triedSources and pendingSources are sets of indexes into reader.sources.
	triedSources, pendingSources uint64
	// damagedSources have replied with Corrupt, and paritySources are those that have been asked again.
	damagedSources, paritySources uint64
	replies                       chan fetchReply
}

type fetchReply struct {
	sourceIndex int
	data        chunkpool.Slice
	label       []byte
	err         error
}

func (r *reader) startFetch(offset, length int64) *fetch {
	f := &fetch{offset: offset, length: length, replies: make(chan fetchReply, 2*len(r.sources))}
	r.tryNextSource(f)
	return f
}

// tryNextSource requests f from the best untried source, and reports whether there was one.
func (r *reader) tryNextSource(f *fetch) bool {
	bestIndex, bestRank := -1, 0
	for i := range r.sources {
		if f.triedSources&(1<<i) == 0 {
			if rank := r.sources[i].getRank(r.client.transport); bestIndex < 0 || rank < bestRank {
				bestIndex, bestRank = i, rank
			}
		}
	}
	if untried := f.damagedSources &^ f.paritySources; bestIndex < 0 && untried != 0 {
		bestIndex = bits.TrailingZeros64(untried)
		f.paritySources |= 1 << bestIndex
	}
	if bestIndex < 0 {
		return false
	}
	f.triedSources |= 1 << bestIndex
	f.pendingSources |= 1 << bestIndex
	r.sendRequest(f, bestIndex)
	return true
}

func (r *reader) sendRequest(f *fetch, sourceIndex int) {
	s := &r.sources[sourceIndex]
	node := rpc.NodeID(s.copy.Node)
	request := &blobpb.ReadRequest{Id: s.copy.Id, Offset: f.offset, Length: f.length, Size: r.blob.Size, Checksum: r.blob.Checksum}
	request.WithLabel = r.label != nil && f.offset == r.start
	request.UseParity = f.paritySources&(1<<sourceIndex) != 0
	if r.needsLease {
		// Only the first request acquires the lease, so read-ahead that arrives after the release holds nothing.
		if request.AcquireLease = s.lease == nil; request.AcquireLease {
			s.lease = r.client.holdLease(r.ctx, node, s.copy.Id)
		}
		request.Lease = s.lease.request.Lease
	}
	method := readMethod
	if r.blob.Size > MaxSmallSize && f.length > maxDataReadBytes {
		method = readBulkMethod
	}
	method.StartPooled(r.client.transport, node, request, rpc.Attachment{}, func(
		response *blobpb.ReadResponse, buffer *chunkpool.Buffer, err error,
	) {
		if err == nil && int64(len(response.Data)) != f.length {
			err = rpc.Errorf(rpc.Internal, "reply has %d bytes, expected %d", len(response.Data), f.length)
		}
		s.isSlow.Store(false)
		if err != nil {
			s.hasFailed.Store(true)
		}
		if handler := r.client.damageHandler.Load(); handler != nil && IsDamage(err) && !s.isReported.Swap(true) {
			(*handler)(r.blob, s.copy)
		}
		data := chunkpool.Slice{Data: response.GetData(), Buffer: buffer}
		f.replies <- fetchReply{sourceIndex, data, bytes.Clone(response.GetLabel()), err}
	})
}

// waitForFetch returns the first successful reply. It tries another source after each error or hedge delay.
func (r *reader) waitForFetch(f *fetch) (chunkpool.Slice, error) {
	hedgeDelay := streamHedgeDelay
	if f.offset == r.start {
		hedgeDelay = firstHedgeDelay
	}
	if f.pendingSources != 0 && r.sources[bits.TrailingZeros64(f.pendingSources)].isSlow.Load() && len(f.replies) == 0 {
		hedgeDelay = 0 // An earlier chunk has already waited for this source.
	}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var failures []fetchReply
	for isLastWait := false; f.pendingSources != 0; {
		select {
		case reply := <-f.replies:
			if reply.err == nil {
				if r.label != nil && f.offset == r.start {
					*r.label = reply.label
				}
				return reply.data, nil
			}
			f.pendingSources &^= 1 << reply.sourceIndex
			// A source's last reply counts, so a correction that could not be tried is no proof of a loss.
			failures = slices.DeleteFunc(failures, func(old fetchReply) bool { return old.sourceIndex == reply.sourceIndex })
			failures = append(failures, reply)
			if rpc.GetCode(reply.err) == rpc.Corrupt {
				f.damagedSources |= 1 << reply.sourceIndex
			}
			r.tryNextSource(f)
		case <-timer.C:
			if isLastWait {
				return chunkpool.Slice{}, rpc.Errorf(rpc.Unreachable, "read blob %v at offset %d: no copy answered in %v", makeKey(r.blob.Id), f.offset, r.client.progressTimeout)
			}
			if isLastWait = bits.OnesCount64(f.triedSources) == len(r.sources) && f.damagedSources == f.paritySources; isLastWait {
				timer.Reset(r.client.progressTimeout)
				continue
			}
			for i := range r.sources {
				if f.pendingSources&(1<<i) != 0 {
					r.sources[i].isSlow.Store(true)
				}
			}
			r.tryNextSource(f)
			timer.Reset(max(hedgeDelay, firstHedgeDelay))
		case <-r.ctx.Done():
			return chunkpool.Slice{}, getContextError(r.ctx)
		}
	}
	return chunkpool.Slice{}, r.combineFailures(f, failures)
}

// combineFailures returns Absent if all copies are absent, Corrupt if all are absent or corrupt, and otherwise another copy's code.
func (r *reader) combineFailures(f *fetch, failures []fetchReply) error {
	code := rpc.Absent
	messages := make([]string, len(failures))
	for i, failure := range failures {
		if !IsDamage(failure.err) || code == rpc.Absent {
			code = rpc.GetCode(failure.err)
		}
		messages[i] = fmt.Sprintf("node %v: %v", r.client.getNodeName(rpc.NodeID(r.sources[failure.sourceIndex].copy.Node)), failure.err)
	}
	return rpc.Errorf(code, "read blob %v at offset %d: %s", makeKey(r.blob.Id), f.offset, strings.Join(messages, "; "))
}
