package cluster

// The gateway that runs a restore may have lost its disk or missed changes. So each gateway that cannot read the map leaves its saved
// one in the memory of the control group's hosts. They do not ask for it, because an emptied host cannot tell a gateway from a storage node that it dials.

import (
	"context"
	"errors"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

var (
	// offerKnownMapMethod returns the latest version that the host has. It ignores an offer without rows.
	offerKnownMapMethod = rpc.NewMethod[clusterpb.MapDelta, clusterpb.MapCursor]("cluster.OfferKnownMap", rpc.Bulk)
	// readKnownMapMethod returns the latest offer if it follows the cursor.
	readKnownMapMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapDelta]("cluster.ReadKnownMap", rpc.Bulk)
	// readCachedVersionMethod returns the version of the map that a node has read since its start, or 0.
	readCachedVersionMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapCursor]("cluster.ReadCachedVersion", rpc.Control)
	// readEarlierEpochMethod returns Member.earlierEpochVersion, once the node's map has reached the cursor.
	readEarlierEpochMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapCursor]("cluster.ReadEarlierEpoch", rpc.Control)
)

var errLaterChange = errors.New("a gateway may have confirmed a later change")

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

func (m *Member) serveCachedVersion() {
	readCachedVersionMethod.Handle(m.transport, func(context.Context, rpc.NodeID, *clusterpb.MapCursor) (*clusterpb.MapCursor, error) {
		if m.GetMapAge() == math.MaxInt64 {
			return &clusterpb.MapCursor{}, nil
		}
		return &clusterpb.MapCursor{Version: m.GetMap().version}, nil
	})
	readEarlierEpochMethod.Handle(m.transport, func(ctx context.Context, _ rpc.NodeID, cursor *clusterpb.MapCursor) (*clusterpb.MapCursor, error) {
		if !m.WaitUntil(ctx, func() bool { return m.GetMap().version >= cursor.Version }) {
			return nil, rpc.Errorf(rpc.NotReady, "node %q has not received map version %d", m.self.Name, cursor.Version)
		}
		return &clusterpb.MapCursor{Version: m.earlierEpochVersion.Load()}, nil
	})
}

// recordEarlierEpoch runs under updateMutex, before delta advances the map from previous to next. The reply to a change
// of the earlier epoch may arrive after the map of the new one.
func (m *Member) recordEarlierEpoch(previous, next *Map, delta *clusterpb.MapDelta) {
	epochStart, recorded := next.settings.GetRecoveryVersion(), m.earlierEpochVersion.Load()
	if previous.version < epochStart && m.GetMapAge() != math.MaxInt64 {
		m.earlierEpochVersion.Store(previous.version)
	} else if 0 < recorded && recorded < delta.GetVersion() && delta.GetVersion() < epochStart {
		m.earlierEpochVersion.Store(delta.GetVersion())
	}
}

// IsKnownMapComplete reports whether known has every revocation that the stopped control group has confirmed. The
// gateway that confirmed one has it in memory, unless it has restarted and could not read the map since. A saved map
// proves nothing, because its disk may be old. The result is false before format version 5.
func (m *Member) IsKnownMapComplete(ctx context.Context, known *Map) bool {
	if format.GetActive() < format.Version5 || m.GetMap().version < max(known.version, 1) {
		return false
	}
	return m.checkGatewayVersions(ctx, readCachedVersionMethod, known.version) == nil
}

// checkGatewayVersions fails with errLaterChange if method returns 0 or a version above limit on any gateway.
func (m *Member) checkGatewayVersions(ctx context.Context, method *rpc.Method[clusterpb.MapCursor, clusterpb.MapCursor], limit uint64) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	current := m.GetMap()
	calls, ctx := errgroup.WithContext(ctx)
	for _, gateway := range current.ListNodes(clusterpb.Role_ROLE_GATEWAY) {
		if gateway.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			continue
		}
		calls.Go(func() error {
			seen, err := method.Call(ctx, m.transport, rpc.NodeID(gateway.Id), &clusterpb.MapCursor{Version: current.settings.GetRecoveryVersion()})
			if err != nil {
				return rpc.Errorf(rpc.NotReady, "gateway %q does not answer: %v", gateway.Name, err)
			} else if seen.Version == 0 || seen.Version > limit {
				return errLaterChange
			}
			return nil
		})
	}
	return calls.Wait()
}
