package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A transfer may always have minWindowChunks in flight, and up to maxWindowChunks while
	// its client has less than sharedWindowBytes in flight in the same direction.
	minWindowChunks   = 2
	maxWindowChunks   = 32
	sharedWindowBytes = 64 << 20
	// putTimeout is the longest time for which a writer waits for a small copy, object.RequestTimeout. One that is still queued then is not sent.
	putTimeout = 8 * time.Second
)

var expiringPutMethod = putMethod.WithQueueTimeout(putTimeout)

// Client reaches the stores of all nodes. Every write is idempotent, and durable when it returns.
type Client struct {
	transport       *rpc.Transport
	renewalInterval time.Duration
	// progressTimeout bounds the wait for one chunk on a node that still answers pings.
	progressTimeout time.Duration
	damageHandler   atomic.Pointer[func(*blobpb.Blob, *blobpb.Copy)]

	// incarnations maps an rpc.NodeID to the incarnation in its latest acknowledgement.
	incarnations sync.Map
	// answerTimes maps an rpc.NodeID to the time of its latest answer to small copies.
	answerTimes sync.Map

	writeWindowBytes, readWindowBytes atomic.Int64
	// nodeWindows maps an rpc.NodeID to its *nodeWindow. lastPutTime is that of the last small copy.
	nodeWindows sync.Map
	lastPutTime atomic.Pointer[time.Time]
}

// NewClient returns a client that calls other nodes through transport.
func NewClient(transport *rpc.Transport) *Client {
	return &Client{transport: transport, renewalInterval: defaultRenewalInterval, progressTimeout: 8 * time.Second}
}

// SetDamageHandler registers a function that each reader calls once for each copy that it finds absent or corrupt.
// The blob may have been deleted legitimately. handler must not block or modify its arguments.
func (c *Client) SetDamageHandler(handler func(blob *blobpb.Blob, damaged *blobpb.Copy)) {
	c.damageHandler.Store(&handler)
}

// StartPut stores a small copy without blocking. data may be reused on return.
// done runs exactly once and must not block. incarnation is zero if a probe has refused the copy.
func (c *Client) StartPut(node rpc.NodeID, id *blobpb.WriteID, data []byte, checksum uint64, label []byte, done func(incarnation uint64, err error)) {
	c.StartPuts(node, []*blobpb.SmallCopy{{Id: id, Data: data, Checksum: checksum, Label: label}}, func(_ int, incarnation uint64, err error) {
		done(incarnation, err)
	})
}

// StartPuts is StartPut for copies that share one message and one fsync. done runs once for each index of copies.
func (c *Client) StartPuts(node rpc.NodeID, copies []*blobpb.SmallCopy, done func(index int, incarnation uint64, err error)) {
	count := len(copies)
	c.lastPutTime.Store(new(time.Now()))
	expiringPutMethod.Start(c.transport, node, &blobpb.PutRequest{Copies: copies}, func(response *blobpb.BatchResponse, err error) {
		if err == nil {
			c.answerTimes.Store(node, time.Now())
		}
		if err == nil && len(response.Results) != count {
			err = rpc.Errorf(rpc.Internal, "node %v answered %d copies with %d results", c.getNodeName(node), count, len(response.Results))
		}
		for index := range count {
			if err != nil {
				done(index, 0, err)
				continue
			}
			result := response.Results[index]
			if result.Incarnation != 0 && result.Incarnation != c.GetIncarnation(node) {
				c.incarnations.Store(node, result.Incarnation)
			}
			done(index, result.Incarnation, decodeResultError(result))
		}
	})
}

// HasAnsweredSince reports whether node has answered any small copy after start.
func (c *Client) HasAnsweredSince(node rpc.NodeID, start time.Time) bool {
	answerTime, found := c.answerTimes.Load(node)
	return found && answerTime.(time.Time).After(start)
}

// Range is a range of one copy. Length is at most MaxSmallSize.
type Range struct {
	ID             *blobpb.WriteID
	Offset, Length int64
	// Checksum, unless zero, is the range's CRC-32C. It spares the node reading all of a small copy to verify a part.
	Checksum uint32
}

// RangeResult is the verified data of a Range, or its error.
type RangeResult struct {
	Data []byte
	Err  error
}

// ReadRanges reads many ranges, of at most MaxRangesBytes in all, from one node in one call.
func (c *Client) ReadRanges(ctx context.Context, node rpc.NodeID, ranges []Range) ([]RangeResult, error) {
	request := &blobpb.RangesRequest{Ranges: make([]*blobpb.Range, len(ranges))}
	var totalLength int64
	for i, r := range ranges {
		request.Ranges[i] = &blobpb.Range{Id: r.ID, Offset: r.Offset, Length: r.Length, Checksum: r.Checksum}
		totalLength += r.Length
	}
	method := rangesMethod
	if totalLength <= maxDataRangesBytes && c.transport.GetDistance(node) <= rpc.SameSite {
		method = shortRangesMethod
	}
	response, err := method.Call(ctx, c.transport, node, request)
	if err != nil {
		return nil, err
	}
	results := make([]RangeResult, len(response.Results))
	for i, result := range response.Results {
		results[i] = RangeResult{result.Data, decodeResultError(result)}
	}
	return results, nil
}

// Compose creates copy id as the concatenation of copies on the same node, in time proportional to their
// count and not their size. The sources stay independent. checksum must match the combined checksum.
func (c *Client) Compose(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, sources []*blobpb.WriteID, checksum uint64, label []byte) error {
	return c.SendComposition(ctx, node, &blobpb.ComposeRequest{Id: id, Sources: sources, Checksum: checksum, Label: label})
}

// SendComposition is Compose with all fields of its request.
func (c *Client) SendComposition(ctx context.Context, node rpc.NodeID, request *blobpb.ComposeRequest) error {
	_, err := composeMethod.Call(ctx, c.transport, node, request)
	return err
}

// Replicate makes node fetch source from its copies, verify it and store it as copy id, with the same label. It may take minutes.
func (c *Client) Replicate(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, source *blobpb.Blob) error {
	return c.ReplicateWithReserve(ctx, node, id, source, 0)
}

// ReplicateWithReserve is Replicate that fails with NoSpace unless the node keeps minFreeBytes.
func (c *Client) ReplicateWithReserve(
	ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, source *blobpb.Blob, minFreeBytes int64,
) error {
	_, err := replicateMethod.Call(ctx, c.transport, node, &blobpb.ReplicateRequest{Id: id, Source: source, MinFreeBytes: minFreeBytes})
	return err
}

// CheckCopies returns nil, Absent or Corrupt for each ID, and fails as a whole if
// the node cannot tell for some ID. With verify, the node reads every block.
func (c *Client) CheckCopies(ctx context.Context, node rpc.NodeID, ids []*blobpb.WriteID, verify bool) ([]error, error) {
	response, err := checkMethod.Call(ctx, c.transport, node, &blobpb.CheckRequest{Ids: ids, Verify: verify})
	if err != nil {
		return nil, err
	}
	results := make([]error, len(response.Results))
	for i, result := range response.Results {
		if results[i] = decodeResultError(result); results[i] != nil && !IsDamage(results[i]) {
			return nil, results[i]
		}
	}
	return results, nil
}

// DeleteCopies deletes copies. An absent copy is not an error. A crash of the node may restore a deleted copy.
func (c *Client) DeleteCopies(ctx context.Context, node rpc.NodeID, ids []*blobpb.WriteID) error {
	_, err := deleteMethod.Call(ctx, c.transport, node, &blobpb.DeleteRequest{Ids: ids})
	return err
}

// IsDamage reports whether err says that a copy is absent or corrupt, as opposed to unreachable.
func IsDamage(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.Absent || code == rpc.Corrupt
}

func (c *Client) getNodeName(node rpc.NodeID) any {
	if peer, found := c.transport.GetPeer(node); found {
		return peer.Name
	}
	return node
}
