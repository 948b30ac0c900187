package cluster

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// reregistrationInterval bounds the write rate of a node whose row keeps changing.
const reregistrationInterval = time.Second

func (m *Member) isRegistered() bool {
	select {
	case <-m.registered:
		return true
	default:
		return false
	}
}

// isIdentityRegistered reports whether calls to this node's ID reach this process.
func (m *Member) isIdentityRegistered(clusterMap *Map) bool {
	row := clusterMap.GetNode(m.id)
	return row.GetName() == m.self.Name && row.Site == m.self.Site && row.Address == m.self.Address &&
		row.State != clusterpb.NodeState_NODE_STATE_REMOVED
}

// isRowCurrent reports whether the map's row needs no registration.
func (m *Member) isRowCurrent() bool {
	clusterMap := m.GetMap()
	if !m.isIdentityRegistered(clusterMap) {
		return false
	}
	row := proto.CloneOf(clusterMap.GetNode(m.id))
	copyOperatorFields(row, m.self)
	return proto.Equal(row, m.getOwnRow())
}

func (m *Member) getOwnRow() *clusterpb.Node { return cmp.Or(m.updatedRow.Load(), m.self) }

// SetTaskResources replaces those of MemberConfig, and registers the node again.
func (m *Member) SetTaskResources(millicores, memoryBytes, diskBytes uint64) {
	row := proto.CloneOf(m.self)
	row.TaskMillicores, row.TaskMemoryBytes, row.TaskDiskBytes = millicores, memoryBytes, diskBytes
	m.updatedRow.Store(row)
	m.changed.broadcast()
}

// runRegistration keeps the node's row equal to its configuration, until the control group refuses that.
func (m *Member) runRegistration() {
	markRegistered := sync.OnceFunc(func() {
		close(m.registered)
		m.announceIdentity(true)
	})
	for m.ctx.Err() == nil {
		ownRow := m.getOwnRow()
		_, err := m.RefreshMap(m.ctx)
		if err == nil && !m.isRowCurrent() {
			_, err = m.propose(m.ctx, &clusterpb.Command{Operation: &clusterpb.Command_RegisterNode{RegisterNode: ownRow}})
		}
		switch code := rpc.GetCode(err); {
		case code == rpc.Conflict || code == rpc.Invalid || code == rpc.Denied:
			m.recordRefusal(err)
			return
		case err != nil:
			m.logger.Debug("node registration failed", "error", err)
			wait.Pause(m.ctx, retryInterval)
		default:
			markRegistered()
			if m.changed.waitUntil(m.ctx, func() bool { return !m.isRowCurrent() }) && ownRow == m.getOwnRow() {
				m.logger.Warn("the node's row has changed: it was removed, or a recovery has brought an earlier one back", "row", m.GetMap().GetNode(m.id))
				wait.Pause(m.ctx, reregistrationInterval)
			}
		}
	}
}

func (m *Member) recordRefusal(err error) {
	m.refuseOnce.Do(func() {
		m.refusal = err
		close(m.refused)
	})
}

// WaitRegistered returns once a fresh map has contained this node's row, or with the control group's refusal.
func (m *Member) WaitRegistered(ctx context.Context) error {
	select {
	case <-m.registered:
		return nil
	case <-m.refused:
		return m.refusal
	case <-ctx.Done():
		return rpc.Errorf(rpc.NotReady, "node %q is not registered: %w", m.self.Name, m.refreshes.explain(ctx))
	}
}

// WaitRefused returns the control group's refusal of this node, or nil when ctx ends. A refused node must stop.
func (m *Member) WaitRefused(ctx context.Context) error {
	select {
	case <-m.refused:
		return m.refusal
	case <-ctx.Done():
		return nil
	}
}
