package cluster

// The gateway that runs a restore may have lost its disk or missed changes. So each gateway that cannot read the map leaves its saved
// one in the memory of the control group's hosts. They do not ask for it, because an emptied host cannot tell a gateway from a storage node that it dials.

import (
	"context"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

var (
	// offerKnownMapMethod returns the latest version that the host has. It ignores an offer without rows.
	offerKnownMapMethod = rpc.NewMethod[clusterpb.MapDelta, clusterpb.MapCursor]("cluster.OfferKnownMap", rpc.Bulk)
	// readKnownMapMethod returns the latest offer if it follows the cursor.
	readKnownMapMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapDelta]("cluster.ReadKnownMap", rpc.Bulk)
)

// latestMap keeps the delta with the highest version. It is safe for concurrent use.
type latestMap struct {
	mutex sync.Mutex
	delta *clusterpb.MapDelta
}

// mergeDelta returns the latest delta, or nil. It ignores one without rows.
func (l *latestMap) mergeDelta(delta *clusterpb.MapDelta) *clusterpb.MapDelta {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(delta.GetRows()) > 0 && delta.Version > l.delta.GetVersion() {
		l.delta = delta
	}
	return l.delta
}

func (s *ControlServer) serveKnownMaps() {
	var offers latestMap
	offerKnownMapMethod.Handle(s.member.transport, func(_ context.Context, _ rpc.NodeID, delta *clusterpb.MapDelta) (*clusterpb.MapCursor, error) {
		return &clusterpb.MapCursor{Version: max(offers.mergeDelta(delta).GetVersion(), s.machine.getVersion())}, nil
	})
	readKnownMapMethod.Handle(s.member.transport, func(_ context.Context, _ rpc.NodeID, cursor *clusterpb.MapCursor) (*clusterpb.MapDelta, error) {
		if delta := offers.mergeDelta(nil); delta.GetVersion() > cursor.Version {
			return delta, nil
		}
		return &clusterpb.MapDelta{}, nil
	})
}

// callControlHosts runs call for all hosts of the control group at once, and waits for at most refreshTimeout.
func (m *Member) callControlHosts(ctx context.Context, call func(context.Context, rpc.NodeID)) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, host := range m.GetTopology().GetReplicas(ControlGroup) {
		calls.Go(func() { call(ctx, host) })
	}
	calls.Wait()
}

func (m *Member) runKnownMapOffers() {
	for m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) && wait.Sleep(m.ctx, credentialRefreshInterval) == nil {
		if m.GetMapAge() < 2*credentialRefreshInterval {
			continue
		}
		if saved := readDeltaFile(m.knownMapPath); saved != nil {
			m.callControlHosts(m.ctx, func(ctx context.Context, host rpc.NodeID) {
				if held, err := offerKnownMapMethod.Call(ctx, m.transport, host, &clusterpb.MapDelta{Version: saved.Version}); err == nil && held.Version < saved.Version {
					_, _ = offerKnownMapMethod.Call(ctx, m.transport, host, saved) // The next round repeats it.
				}
			})
		}
	}
}

// CollectKnownMap returns GetKnownMap, or a later map that another gateway has offered. That has only the secrets which this member knows.
func (m *Member) CollectKnownMap(ctx context.Context) *Map {
	own := m.GetKnownMap()
	var offers latestMap
	m.callControlHosts(ctx, func(ctx context.Context, host rpc.NodeID) {
		if delta, err := readKnownMapMethod.Call(ctx, m.transport, host, &clusterpb.MapCursor{Version: own.version}); err == nil {
			offers.mergeDelta(delta)
		}
	})
	if offers.delta == nil {
		return own
	}
	for index, row := range offers.delta.Rows {
		if key := own.accessKeys[row.GetAccessKey().GetId()]; key != nil {
			offers.delta.Rows[index] = newAccessKeyRow(key)
		}
	}
	return new(Map).applyRows(offers.delta.Version, offers.delta.Rows)
}
