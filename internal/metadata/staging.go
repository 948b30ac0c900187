package metadata

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// finalizationDelay bounds a busy writer's wait for a command that can carry a finalization.
	// It adds to the wait of a listing of that key, and of a lookup in the other site.
	finalizationDelay = 15 * time.Millisecond
	// closeTimeout bounds the wait of Close for its last resolutions.
	closeTimeout = 200 * time.Millisecond
)

// StagedPut is a record that is proposed while its copies are in flight. Finalize or Abort ends it.
// If neither reaches the shard, a replica resolves it by probing the copies.
type StagedPut struct {
	client *Client
	id     *blobpb.WriteID
	// batch is nil once its reply has been awaited.
	batch    *batch[[]byte, *metadatapb.Reply]
	position int
}

// StagePut proposes object as the key's next version. It blocks only to learn the shard's time, once. incarnations has
// one element for each copy. ticket belongs to the key's shard and has carried no mutation.
func (c *Client) StagePut(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, object *metadatapb.Object, incarnations []uint64) (*StagedPut, error) {
	mutation := &metadatapb.Mutation{
		Bucket: bucket, Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object, Incarnations: incarnations}},
	}
	mutation.PlacementEpoch = computePlacementEpoch(c.member.GetMap(), mutation)
	if err := c.attachAttempt(ctx, ticket.ID.Shard, mutation); err != nil {
		return nil, err
	}
	encoded, err := encodeMutation(ticket.ID, mutation)
	if err != nil {
		return nil, err
	}
	state, put := &c.shards[ticket.ID.Shard], &StagedPut{client: c, id: ticket.ID}
	if put.batch, put.position, err = state.mutations.enqueueItem(encoded, len(encoded)); err != nil {
		return nil, err
	}
	state.resolutions.stagedCount.Add(1)
	return put, nil
}

// WatchReply returns a channel that is closed once the shard has answered, or the call has failed. It precedes Wait.
func (p *StagedPut) WatchReply() <-chan struct{} { return p.batch.done }

// Wait returns nil once the staged record is durable in both sites and no snapshot holds it. It is called at most once.
func (p *StagedPut) Wait(ctx context.Context) error {
	reply, err := p.client.shards[p.id.Shard].mutations.waitForBatch(ctx, p.batch)
	if p.batch = nil; err != nil {
		return err
	}
	outcome := findOutcome(reply, p.position)
	if outcome.GetCode() == metadatapb.Code_CODE_DEFERRED {
		// No second commit is needed: a held staged write is never dropped, and readers already wait for it.
		return p.client.waitForDeferred(ctx, p.id, outcome)
	}
	return convertCode(outcome.GetCode(), outcome.GetMessage())
}

// Finalize requires that Wait has succeeded and that each named incarnation
// has acknowledged its copy. The write is then confirmed. It does not block.
func (p *StagedPut) Finalize() { p.queueResolution(metadatapb.Decision_DECISION_FINALIZE) }

// Abort gives up the staged record, which a replica may have finalized nevertheless. It does not
// block. PutObject under the same ticket then applies the write, unless it has been finalized.
func (p *StagedPut) Abort() {
	if p.batch != nil {
		p.client.shards[p.id.Shard].mutations.leaveBatch(p.batch)
	}
	p.queueResolution(metadatapb.Decision_DECISION_ABORT)
}

func (p *StagedPut) queueResolution(decision metadatapb.Decision) {
	queue := &p.client.shards[p.id.Shard].resolutions
	var delay time.Duration
	// Other staged writes in flight predict a next command. Without them, a delay would rarely save one.
	if queue.stagedCount.Add(-1) > 0 {
		delay = finalizationDelay
	}
	queue.add(delay, &metadatapb.Resolution{Writer: p.id.Writer, Sequence: p.id.Sequence, Decision: decision})
}

// resolutionQueue holds a writer's resolutions until its next command to the shard.
type resolutionQueue struct {
	// flush sends a command for them.
	flush       func()
	stagedCount atomic.Int32

	mutex       sync.Mutex
	resolutions []*metadatapb.Resolution
	timer       *time.Timer
}

// add makes a command carry resolutions within delay.
func (q *resolutionQueue) add(delay time.Duration, resolutions ...*metadatapb.Resolution) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.timer == nil {
		q.timer = time.AfterFunc(delay, q.flush)
	} else if delay == 0 || len(q.resolutions) == 0 {
		q.timer.Reset(delay)
	}
	q.resolutions = append(q.resolutions, resolutions...)
}

func (q *resolutionQueue) takeAll() (resolutions []*metadatapb.Resolution) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if resolutions, q.resolutions = q.resolutions, nil; resolutions != nil {
		q.timer.Stop()
	}
	return resolutions
}

func (q *resolutionQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.resolutions) == 0
}

// sendResolutions needs only a majority: a site that lacks a resolution derives it again from the copies.
func (c *Client) sendResolutions(ctx context.Context, shardID uint32) (err error) {
	if !c.shards[shardID].resolutions.isEmpty() {
		_, err = c.sendCommand(ctx, shardID, nil, consensus.Majority)
	}
	return err
}

// flushResolutions is sendResolutions in the background. A resolver decides what a failure leaves.
func (c *Client) flushResolutions(shardID uint32) {
	prepare := func() []func() {
		if c.shards[shardID].resolutions.isEmpty() {
			return nil
		}
		ctx, cancel := context.WithTimeout(c.ctx, backgroundTimeout)
		return []func(){c.prepareCommand(ctx, shardID, nil, consensus.Majority, nil, func(*metadatapb.Reply, error) { cancel() })}
	}
	if c.pacer.recordItems(0) {
		c.pacer.schedule(true, prepare)
		return
	}
	for _, send := range prepare() {
		send()
	}
}

// sendLastResolutions spares readers the wait for a resolver after a graceful stop.
func (c *Client) sendLastResolutions() {
	ctx, cancel := context.WithTimeout(c.ctx, closeTimeout)
	defer cancel()
	_ = c.forEachShard(ctx, c.sendResolutions) // A resolver decides what is left.
}
