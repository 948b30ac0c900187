package blob

// A staged write names one incarnation of each of its stores, and counts only their acknowledgements.
// An incarnation is random and lives in memory, so one that still runs has forgotten nothing: if a probe
// finds a copy absent, it has not acknowledged that copy, and it refuses to do so from then on.
// A refused copy is still stored, and its acknowledgement carries incarnation zero.

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRefusalCount bounds the refusals of one incarnation. At the bound a new one begins.
const maxRefusalCount = 1 << 16

type refusalTable struct {
	maxCount int

	mutex       sync.Mutex
	incarnation uint64
	refused     map[key]bool
}

func newRefusalTable(maxCount int) *refusalTable {
	t := &refusalTable{maxCount: maxCount}
	t.beginIncarnation()
	return t
}

func (t *refusalTable) beginIncarnation() { t.incarnation, t.refused = rand.Uint64()|1, map[key]bool{} }

// getAcknowledgement returns the incarnation that acknowledges k, which is in the index.
func (t *refusalTable) getAcknowledgement(k key) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.refused[k] {
		return 0
	}
	return t.incarnation
}

// refuseIfAbsent reports whether incarnation has not acknowledged k and never will. It reads
// the index under the mutex, so any acknowledgement either precedes that read or sees the refusal.
func (t *refusalTable) refuseIfAbsent(store *Store, k key, incarnation uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, err := store.findIntactEntry(k); incarnation != t.incarnation || rpc.GetCode(err) != rpc.Absent {
		return false
	}
	if t.refused[k] = true; len(t.refused) >= t.maxCount {
		t.beginIncarnation()
	}
	return true
}

func (s *server) handleProbe(ctx context.Context, _ rpc.NodeID, request *blobpb.ProbeRequest) (*blobpb.ProbeResponse, error) {
	if s.refusals.refuseIfAbsent(s.store, makeKey(request.Id), request.Incarnation) {
		return &blobpb.ProbeResponse{Presence: blobpb.Presence_PRESENCE_REFUSED}, nil
	}
	err := s.store.CheckCopy(ctx, request.Id, true)
	if IsDamage(err) {
		return &blobpb.ProbeResponse{Presence: blobpb.Presence_PRESENCE_MISSING}, nil
	}
	return &blobpb.ProbeResponse{Presence: blobpb.Presence_PRESENCE_DURABLE}, err
}

// ServeProbeRelay makes a node forward the probes of peers that cannot reach a store.
func ServeProbeRelay(transport *rpc.Transport) {
	relayMethod.Handle(transport, func(ctx context.Context, _ rpc.NodeID, request *blobpb.ProbeRequest) (*blobpb.ProbeResponse, error) {
		return probeMethod.Call(ctx, transport, rpc.NodeID(request.RelayTo), request)
	})
}

// GetIncarnation returns the incarnation that last acknowledged a small copy on node, or zero.
func (c *Client) GetIncarnation(node rpc.NodeID) uint64 {
	value, _ := c.incarnations.Load(node)
	incarnation, _ := value.(uint64)
	return incarnation
}

// ForgetIncarnation makes GetIncarnation return zero until node acknowledges another copy.
func (c *Client) ForgetIncarnation(node rpc.NodeID) { c.incarnations.Delete(node) }

// ProbeCopy asks a copy's node for it, directly and through each of relays, and returns the first answer.
func (c *Client) ProbeCopy(ctx context.Context, probed *blobpb.Copy, incarnation uint64, relays []rpc.NodeID) blobpb.Presence {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &blobpb.ProbeRequest{Id: probed.Id, Incarnation: incarnation, RelayTo: probed.Node}
	answers := make(chan blobpb.Presence, 1+len(relays))
	sendProbe := func(method *rpc.Method[blobpb.ProbeRequest, blobpb.ProbeResponse], node rpc.NodeID) {
		response, _ := method.Call(ctx, c.transport, node, request) // Every failure is PRESENCE_UNKNOWN.
		answers <- response.GetPresence()
	}
	go sendProbe(probeMethod, rpc.NodeID(probed.Node))
	for _, relay := range relays {
		go sendProbe(relayMethod, relay)
	}
	for range cap(answers) {
		if presence := <-answers; presence != blobpb.Presence_PRESENCE_UNKNOWN {
			return presence
		}
	}
	return blobpb.Presence_PRESENCE_UNKNOWN
}
