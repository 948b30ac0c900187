// Package metadata is the sharded record store: the server that hosts the replicas of package
// shard's state machine, and the client that every other package uses.
//
// Each mutation has a ticket, (writer incarnation, shard, sequence), and each command lists the
// tickets that its writer still has open. A shard remembers outcomes for those only, and
// refuses all earlier ones. So a request can be resent or hedged freely, and a stored copy whose
// ticket is closed and that no record references is provably an orphan.
package metadata

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// WriterHeartbeatInterval is the longest silence of a live writer toward a shard that it has used.
	WriterHeartbeatInterval = 2 * time.Minute
	// progressInterval is the tick at which an idle writer reports its closed tickets.
	progressInterval = 500 * time.Millisecond
	// idleReporterTicks is the reporter's sleep while no ticket is open or unreported.
	idleReporterTicks = 20
	// backgroundTimeout bounds the requests that no caller waits for.
	backgroundTimeout = 10 * time.Second
	// A job sends several mutations to every shard. Behind maxJobBatchesInFlight commands, those of all jobs wait and
	// then share one, so a burst of jobs costs few more commands than one. See journal/submission-bursts.md.
	maxJobBatchesInFlight = 2
)

// Client is one writer incarnation. It batches concurrent requests by shard, and resends through
// failovers until ctx ends. Mutations apply at most once and are durable in both sites on success.
// Reads are linearizable. A transient error (rpc.IsTransient) leaves the outcome unknown.
type Client struct {
	pacer     pacer
	member    *cluster.Member
	transport *rpc.Transport
	router    *consensus.Router
	logger    *slog.Logger
	shards    []shardClient
	// While isReporterIdle is set, a new ticket wakes the progress reporter.
	isReporterIdle atomic.Bool
	wakeReporter   chan struct{}

	// ctx ends at Close. mutex orders the start of a background goroutine with that.
	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

type shardClient struct {
	writer    writer
	mutations batcher[[]byte, *metadatapb.Reply]
	// jobMutations and majorityJobMutations carry the deliveries shared and sharedMajority.
	jobMutations, majorityJobMutations batcher[[]byte, *metadatapb.Reply]
	copyChanges                        batcher[[]byte, *metadatapb.Reply]
	lookups                            batcher[*metadatapb.NamedKey, *metadatapb.Answer]
	resolutions                        resolutionQueue
	clock                              atomic.Pointer[clockEstimate]
	confirmed                          consensus.ConfirmedEntry
	// reporting is set while the progress reporter has a command in flight.
	reporting atomic.Bool
}

// NewClient returns a client with a new incarnation. It does no I/O.
func NewClient(member *cluster.Member, logger *slog.Logger) *Client {
	c := &Client{
		pacer: pacer{transport: member.GetTransport()}, member: member, transport: member.GetTransport(), router: member.GetRouter(), logger: logger,
		shards: make([]shardClient, member.GetMap().GetShardCount()), wakeReporter: make(chan struct{}, 1),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	writerID := generateWriterID()
	for position := range c.shards {
		shardID, state := uint32(position), &c.shards[position]
		state.writer.id = writerID
		state.resolutions.flush = func() { c.flushResolutions(shardID) }
		c.setUpBatcher(&state.mutations, shardID, consensus.AllSites, maxBatchesInFlight)
		c.setUpBatcher(&state.jobMutations, shardID, consensus.AllSites, maxJobBatchesInFlight)
		c.setUpBatcher(&state.majorityJobMutations, shardID, consensus.Majority, maxJobBatchesInFlight)
		c.setUpCopyBatcher(&state.copyChanges, shardID)
		state.lookups.ctx, state.mutations.pacer = c.ctx, &c.pacer
		state.lookups.prepare = func(ctx context.Context, keys []*metadatapb.NamedKey, recordFailure func(error), done func(*metadatapb.Answer, error)) (send func()) {
			query := &metadatapb.Query{Shard: shardID, Operation: &metadatapb.Query_GetObjects{GetObjects: &metadatapb.KeyList{Keys: keys}}}
			return prepareCall(ctx, c, shardID, lookupMethod, query, recordFailure, done)
		}
	}
	flushMethod.HandleInline(c.transport, c.handleFlush)
	c.goroutines.Go(c.reportIdleProgress)
	return c
}

func (c *Client) setUpBatcher(b *batcher[[]byte, *metadatapb.Reply], shardID uint32, durability consensus.Durability, maxInFlightCount int) {
	b.ctx, b.maxInFlightCount = c.ctx, maxInFlightCount
	b.prepare = func(ctx context.Context, mutations [][]byte, recordFailure func(error), done func(*metadatapb.Reply, error)) (send func()) {
		return c.prepareCommand(ctx, shardID, mutations, durability, recordFailure, done)
	}
}

// Close ends the client's background work and fails its batched requests. The shards keep its
// open tickets until ExpireWriter.
func (c *Client) Close() {
	c.sendLastResolutions()
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// GetShardCount returns the number of shards. They are numbered from 0.
func (c *Client) GetShardCount() uint32 { return uint32(len(c.shards)) }

// ComputeShard hashes the bucket ID and the whole key. The function is part of the stored format.
func (c *Client) ComputeShard(bucketID uint64, key string) uint32 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], bucketID)
	binary.BigEndian.PutUint64(input[8:], xxhash.Sum64String(key))
	return uint32(xxhash.Sum64(input[:]) % uint64(len(c.shards)))
}

// ReportProgress tells every shard of the closed tickets now, instead of within a second.
func (c *Client) ReportProgress(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		_, err := c.sendCommand(ctx, shardID, nil, consensus.Majority)
		return err
	})
}

func (c *Client) hasReportedAllProgress() bool {
	for shardID := range c.shards {
		if !c.shards[shardID].writer.isFullyReported() {
			return false
		}
	}
	return true
}

func (c *Client) reportIdleProgress() {
	for {
		tickCount := 1
		// The flag precedes the check, so a ticket that the check misses sees it.
		c.isReporterIdle.Store(true)
		if c.hasReportedAllProgress() {
			select {
			case <-c.ctx.Done():
			case <-c.wakeReporter:
			case <-time.After(idleReporterTicks * progressInterval):
				tickCount += idleReporterTicks
			}
		}
		c.isReporterIdle.Store(false)
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		for shardID := range c.GetShardCount() {
			if state := &c.shards[shardID]; state.writer.recordTicks(tickCount) && state.reporting.CompareAndSwap(false, true) {
				c.runInBackground("report write progress", func(ctx context.Context) error {
					defer state.reporting.Store(false)
					_, err := c.sendCommand(ctx, shardID, nil, consensus.Majority)
					return err
				})
			}
		}
	}
}

// runInBackground runs work whose failure costs only time or space.
func (c *Client) runInBackground(description string, work func(context.Context) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	c.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, backgroundTimeout)
		defer cancel()
		if err := work(ctx); err != nil && c.ctx.Err() == nil {
			c.logger.Debug("background metadata request failed", "request", description, "error", err)
		}
	})
}

// delivery is the way in which a mutation reaches its shard.
type delivery uint8

const (
	// batched is for users' mutations. It is durable in both sites.
	batched delivery = iota
	// direct does not queue behind them, and is durable in both sites.
	direct
	// directMajority is for bookkeeping that must go on while a site is unreachable.
	directMajority
	// shared and sharedMajority are like those two, but share commands with other jobs. They take no credit.
	shared
	sharedMajority
	// deferrable is for changes of copies. They share commands that wait for credit, and are durable in both sites.
	deferrable
)

// sendMutation sends mutation under ticket and waits out any hold. The outcome is nil for
// plain success, and accompanies the error of a rejection.
func (c *Client) sendMutation(ctx context.Context, ticket *Ticket, mutation *metadatapb.Mutation, mode delivery) (*metadatapb.Outcome, error) {
	id := ticket.ID
	encoded, err := encodeMutation(id, mutation)
	if err != nil {
		return nil, err
	}
	for {
		var reply *metadatapb.Reply
		var position int
		switch mode {
		case batched:
			reply, position, err = c.shards[id.Shard].mutations.submitItem(ctx, encoded, len(encoded))
		case shared:
			reply, position, err = c.shards[id.Shard].jobMutations.submitItem(ctx, encoded, len(encoded))
		case sharedMajority:
			reply, position, err = c.shards[id.Shard].majorityJobMutations.submitItem(ctx, encoded, len(encoded))
		case deferrable:
			reply, position, err = c.shards[id.Shard].copyChanges.submitItem(ctx, encoded, len(encoded))
		case direct:
			reply, err = c.sendCommand(ctx, id.Shard, [][]byte{encoded}, consensus.AllSites)
		case directMajority:
			reply, err = c.sendCommand(ctx, id.Shard, [][]byte{encoded}, consensus.Majority)
		}
		if err != nil {
			return nil, err
		}
		outcome := findOutcome(reply, position)
		if outcome.GetCode() != metadatapb.Code_CODE_DEFERRED {
			return outcome, convertCode(outcome.GetCode(), outcome.GetMessage())
		}
		// The resend fetches the outcome and confirms that both sites hold the entry that decided it.
		if err := c.waitForDeferred(ctx, id, outcome); err != nil {
			return nil, err
		}
	}
}

func encodeMutation(id *blobpb.WriteID, mutation *metadatapb.Mutation) ([]byte, error) {
	mutation.Writer, mutation.Sequence = id.Writer, id.Sequence
	encoded, err := metadatapb.EncodeMutation(mutation)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	return encoded, nil
}

// findOutcome returns the outcome of the mutation at position, or nil for plain success.
func findOutcome(reply *metadatapb.Reply, position int) *metadatapb.Outcome {
	if outcomePosition, found := slices.BinarySearch(reply.Positions, uint32(position)); found {
		return reply.Outcomes[outcomePosition]
	}
	return nil
}

// waitForDeferred returns once the mutation with the CODE_DEFERRED outcome no longer waits.
func (c *Client) waitForDeferred(ctx context.Context, id *blobpb.WriteID, outcome *metadatapb.Outcome) error {
	wait := &metadatapb.Query{Shard: id.Shard, MinimumIndex: outcome.Index, Operation: &metadatapb.Query_WaitForMutation{WaitForMutation: id}}
	_, err := c.runQuery(ctx, lookupMethod, wait)
	return err
}

// applyToKey is applyMutation for a caller's ticket, which must belong to the key's shard.
func (c *Client) applyToKey(ctx context.Context, ticket *Ticket, bucketID uint64, key string, mutation *metadatapb.Mutation) (*metadatapb.Outcome, error) {
	if shardID := c.ComputeShard(bucketID, key); ticket.ID.Shard != shardID {
		return nil, rpc.Errorf(rpc.Invalid, "ticket belongs to shard %d, but key %q to shard %d", ticket.ID.Shard, key, shardID)
	}
	return c.applyMutation(ctx, ticket, mutation, batched)
}

// applyToShard is applyMutation under a ticket of its own.
func (c *Client) applyToShard(ctx context.Context, shardID uint32, mutation *metadatapb.Mutation, mode delivery) (*metadatapb.Outcome, error) {
	ticket := c.OpenTicket(shardID)
	defer ticket.Close()
	return c.applyMutation(ctx, ticket, mutation, mode)
}

// applyToAllShards returns each shard's outcome.
func (c *Client) applyToAllShards(ctx context.Context, mutation *metadatapb.Mutation, mode delivery) ([]*metadatapb.Outcome, error) {
	outcomes := make([]*metadatapb.Outcome, len(c.shards))
	return outcomes, c.forEachShard(ctx, func(ctx context.Context, shardID uint32) (err error) {
		outcomes[shardID], err = c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: mutation.Operation}, mode)
		return err
	})
}

func (c *Client) runQuery(ctx context.Context, method *rpc.Method[metadatapb.Query, metadatapb.Answer], query *metadatapb.Query) (*metadatapb.Answer, error) {
	answer, err := callShard(credit.WithWork(ctx, classifyQuery(query)), c, query.Shard, method, query)
	if err != nil {
		return nil, err
	}
	return answer, convertCode(answer.Code, answer.Message)
}
