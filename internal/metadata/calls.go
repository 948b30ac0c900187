package metadata

import (
	"context"
	"fmt"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// shardCall is an idempotent request to a shard.
type shardCall[Request, Response any] struct {
	client  *Client
	group   consensus.GroupID
	method  *rpc.Method[Request, Response]
	request *Request
	// recordFailure, unless nil, receives the error of each attempt.
	recordFailure func(error)
}

func (c *shardCall[Request, Response]) runAttempt(ctx context.Context, node rpc.NodeID) (*Response, error) {
	return c.recordAttempt(c.method.Call(ctx, c.client.transport, node, c.request))
}

func (c *shardCall[Request, Response]) startAttempt(node rpc.NodeID, done func(*Response, error)) {
	c.method.Start(c.client.transport, node, c.request, func(response *Response, err error) { done(c.recordAttempt(response, err)) })
}

func (c *shardCall[Request, Response]) recordAttempt(response *Response, err error) (*Response, error) {
	if err != nil && c.recordFailure != nil {
		c.recordFailure(err)
	}
	if hint, hasHint := any(response).(interface{ GetLeaseHolder() uint32 }); hasHint && err == nil {
		c.client.router.RecordLeaseHolder(c.group, rpc.NodeID(hint.GetLeaseHolder()))
	}
	return response, err
}

// callShard routes an idempotent request.
func callShard[Request, Response any](ctx context.Context, c *Client, shardID uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	if c.ctx.Err() != nil {
		return nil, errClientClosed
	}
	call := &shardCall[Request, Response]{c, cluster.GetShardGroup(shardID), method, request, nil}
	return consensus.Route(ctx, c.router, call.group, call.runAttempt)
}

// prepareCall is callShard as in consensus.PrepareRoute. done never runs on the goroutine of send.
func prepareCall[Request, Response any](ctx context.Context, c *Client, shardID uint32, method *rpc.Method[Request, Response],
	request *Request, recordFailure func(error), done func(*Response, error),
) (send func()) {
	if c.ctx.Err() != nil {
		return func() { go done(nil, errClientClosed) }
	}
	call := &shardCall[Request, Response]{c, cluster.GetShardGroup(shardID), method, request, recordFailure}
	return consensus.PrepareRoute(ctx, c.router, call.group, call.startAttempt, call.runAttempt, done)
}

// sendCommand proposes mutations together with the writer's current progress and queued resolutions.
func (c *Client) sendCommand(ctx context.Context, shardID uint32, mutations [][]byte, durability consensus.Durability) (*metadatapb.Reply, error) {
	request := c.newProposal(ctx, shardID, mutations, durability)
	response, err := callShard(ctx, c, shardID, proposeMethod, request)
	return c.finishProposal(request, response, err)
}

// prepareCommand is sendCommand through prepareCall.
func (c *Client) prepareCommand(ctx context.Context, shardID uint32, mutations [][]byte, durability consensus.Durability,
	recordFailure func(error), done func(*metadatapb.Reply, error),
) (send func()) {
	request := c.newProposal(ctx, shardID, mutations, durability)
	return prepareCall(ctx, c, shardID, proposeMethod, request, recordFailure, func(response *metadatapb.ProposeResponse, err error) {
		done(c.finishProposal(request, response, err))
	})
}

func (c *Client) newProposal(ctx context.Context, shardID uint32, mutations [][]byte, durability consensus.Durability) *metadatapb.ProposeRequest {
	state, work := &c.shards[shardID], credit.GetWork(ctx)
	command := &metadatapb.Command{Version: format.GetActive(), Node: uint32(c.transport.Self().ID), UnixMs: wallclock.Now().UnixMilli(), Mutations: mutations}
	command.Writer, command.Progress = state.writer.getProgress()
	command.Resolutions = state.resolutions.takeAll()
	return &metadatapb.ProposeRequest{Shard: shardID, Command: command, Majority: durability == consensus.Majority, WorkClass: uint32(work.Class), WorkCost: work.Cost}
}

func (c *Client) finishProposal(request *metadatapb.ProposeRequest, response *metadatapb.ProposeResponse, err error) (*metadatapb.Reply, error) {
	state, command := &c.shards[request.Shard], request.Command
	if err != nil {
		if !request.Majority && len(command.Resolutions) > 0 {
			state.resolutions.add(0, command.Resolutions...)
		}
		return nil, err
	}
	reply := new(metadatapb.Reply)
	if err := reply.UnmarshalVTUnsafe(response.Reply); err != nil {
		return nil, fmt.Errorf("decode the reply of shard %d: %w", request.Shard, err)
	}
	state.writer.recordReply(command, reply)
	state.clock.Store(newClockEstimate(response.ClockId, response.TimeMs))
	c.RecordConfirmedEntry(request.Shard, response.ConfirmedTerm, response.ConfirmedNonce, response.ConfirmedIndex)
	return reply, nil
}
