package maintenance

// Heartbeats show only that a node can dial. One that cannot be dialed serves no copy, so it reports its store as failed.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	callbackInterval = 10 * time.Second
	callbackTimeout  = 5 * time.Second
	// minCallbackFailureCount keeps a pause or a new address from counting as a fault.
	minCallbackFailureCount = 3
)

// callbackMethod fails with Absent if the callee cannot call the caller.
var callbackMethod = rpc.NewMethod[rpc.Empty, rpc.Empty]("maintenance.Callback", rpc.Control).ForStorageNodes()

func serveCallbacks(transport *rpc.Transport) {
	callbackMethod.Handle(transport, func(ctx context.Context, caller rpc.NodeID, request *rpc.Empty) (*rpc.Empty, error) {
		ctx, cancel := context.WithTimeout(ctx, callbackTimeout)
		defer cancel()
		if _, err := getWritersMethod.Call(ctx, transport, caller, request); err != nil {
			return nil, rpc.Errorf(rpc.Absent, "node %s cannot call this node: %v", transport.Self().Name, err)
		}
		return request, nil
	})
}

// reachabilityCheck belongs to one task, except for unreachableSince, which is nil while the node is reachable.
type reachabilityCheck struct {
	member           *cluster.Member
	failureCount     int
	unreachableSince atomic.Pointer[time.Time]
}

func (s *Service) startReachabilityCheck() *reachabilityCheck {
	c := &reachabilityCheck{member: s.objects.Member}
	s.runPeriodically("reachability check", func() time.Duration {
		if c.failureCount > 0 {
			return time.Second
		}
		return s.scaleInterval(callbackInterval)()
	}, c.requestCallback)
	return c
}

// requestCallback asks the control group's replicas in this site, until one succeeds. One that does not answer is no evidence.
func (c *reachabilityCheck) requestCallback(ctx context.Context) (failure error) {
	clusterMap, transport := c.member.GetMap(), c.member.GetTransport()
	for _, id := range clusterMap.GetReplicas(cluster.ControlGroup) {
		if id == transport.Self().ID || clusterMap.GetNode(id).GetSite() != transport.Self().Site {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		_, err := callbackMethod.Call(callCtx, transport, id, &rpc.Empty{})
		cancel()
		if err == nil {
			failure = nil
			break
		}
		if rpc.GetCode(err) == rpc.Absent {
			failure = err
		}
	}
	if failure == nil {
		c.failureCount = 0
		c.unreachableSince.Store(nil)
	} else if c.failureCount++; c.failureCount == minCallbackFailureCount {
		c.unreachableSince.Store(new(time.Now()))
	}
	return failure
}

func (c *reachabilityCheck) annotateStatus(status *clusterpb.NodeStatus) {
	if since := c.unreachableSince.Load(); since != nil {
		status.StoreProblem, status.StoreFailureMilliseconds = "no connection reaches the advertised address of", uint64(time.Since(*since).Milliseconds())
	}
}
