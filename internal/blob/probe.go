package blob

// A staged write names one incarnation of each of its stores, and counts only their acknowledgements.
// An incarnation is random and lives in memory, so one that still runs has forgotten nothing: if a probe
// finds a copy absent, it has not acknowledged that copy, and it refuses to do so from then on.
// A refused copy is still stored, and its acknowledgement carries incarnation zero.
//
// A store also knows whether a copy is attested, which means that the other site's copies have been durable. A put
// attests its copy unless that is provisional; a provisional copy needs an AttestRequest. The writer confirms only
// once every named copy is attested, so a probe that finds a provisional copy refuses it like an absent one.
// Only an attestation in the label outlasts the incarnation.

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRefusalCount bounds the refused and provisional copies of one incarnation. At the bound a new one begins.
const maxRefusalCount = 1 << 16

type refusalTable struct {
	maxCount int

	mutex       sync.Mutex
	incarnation uint64
	// isRefused has the refused copies, and with the value false the provisional ones.
	isRefused map[key]bool
}

func newRefusalTable(maxCount int) *refusalTable {
	t := &refusalTable{maxCount: maxCount}
	t.beginIncarnation()
	return t
}

func (t *refusalTable) beginIncarnation() {
	t.incarnation, t.isRefused = rand.Uint64()|1, map[key]bool{}
}

// setEntry requires the mutex.
func (t *refusalTable) setEntry(k key, isRefused bool) {
	if t.isRefused[k] = isRefused; len(t.isRefused) >= t.maxCount {
		t.beginIncarnation()
	}
}

// addProvisional precedes the storing of k.
func (t *refusalTable) addProvisional(k key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setEntry(k, t.isRefused[k])
}

// getAcknowledgement returns the incarnation that acknowledges k, which is in the index.
func (t *refusalTable) getAcknowledgement(k key) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRefused[k] {
		return 0
	}
	return t.incarnation
}

// attestCopies returns the incarnation that acknowledges the attestation, or zero if it has refused one of ids.
func (t *refusalTable) attestCopies(ids []*blobpb.WriteID) (incarnation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	incarnation = t.incarnation
	for _, id := range ids {
		if k := makeKey(id); t.isRefused[k] {
			incarnation = 0
		} else {
			delete(t.isRefused, k)
		}
	}
	return incarnation
}

// probeCopy returns what incarnation knows of k, given that a copy in the index is intact. It reads the index under
// the mutex, so any acknowledgement either precedes that read or sees the refusal.
func (t *refusalTable) probeCopy(store *Store, k key, incarnation uint64) blobpb.Presence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, err := store.findIntactEntry(k)
	switch _, isUnattested := t.isRefused[k]; {
	case incarnation != t.incarnation:
		return blobpb.Presence_PRESENCE_DURABLE
	case rpc.GetCode(err) == rpc.Absent:
		t.setEntry(k, true)
		return blobpb.Presence_PRESENCE_REFUSED
	case isUnattested:
		t.setEntry(k, true)
		return blobpb.Presence_PRESENCE_UNATTESTED
	}
	return blobpb.Presence_PRESENCE_ATTESTED
}

func (s *server) handleProbe(ctx context.Context, _ rpc.NodeID, request *blobpb.ProbeRequest) (*blobpb.ProbeResponse, error) {
	presence := s.refusals.probeCopy(s.store, makeKey(request.Id), request.Incarnation)
	if presence == blobpb.Presence_PRESENCE_REFUSED {
		return &blobpb.ProbeResponse{Presence: presence}, nil
	}
	err := s.store.CheckCopy(ctx, request.Id, true)
	if IsDamage(err) {
		return &blobpb.ProbeResponse{Presence: blobpb.Presence_PRESENCE_MISSING}, nil
	}
	if presence == blobpb.Presence_PRESENCE_DURABLE && s.hasAttestedLabel(request.Id) {
		presence = blobpb.Presence_PRESENCE_ATTESTED
	}
	return &blobpb.ProbeResponse{Presence: presence}, err
}

// hasAttestedLabel is false after any error.
func (s *server) hasAttestedLabel(id *blobpb.WriteID) bool {
	var label blobpb.Label
	_, encoded, err := s.store.ReadHeader(id)
	return err == nil && label.UnmarshalVT(encoded) == nil && label.IsAttested
}

func (s *server) handleAttest(_ rpc.NodeID, request *blobpb.AttestRequest, reply func(*blobpb.Result, error)) {
	reply(&blobpb.Result{Incarnation: s.refusals.attestCopies(request.Ids)}, nil)
}

// StartAttestation tells node that the other site's copies of ids are durable. done runs once and must not block.
// incarnation is zero after an error, or if a probe has refused one of the copies.
func (c *Client) StartAttestation(node rpc.NodeID, ids []*blobpb.WriteID, done func(incarnation uint64)) {
	attestMethod.Start(c.transport, node, &blobpb.AttestRequest{Ids: ids}, func(result *blobpb.Result, _ error) {
		done(result.GetIncarnation())
	})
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
