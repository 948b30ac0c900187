package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

var (
	proposeMethod = rpc.NewMethod[clusterpb.ProposeRequest, clusterpb.ProposeResponse]("cluster.Propose", rpc.Control).
			ForJoiningNodes()
	readMapMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapDelta]("cluster.ReadMap", rpc.Control).
			ForJoiningNodes()
	watchMethod = rpc.NewMethod[clusterpb.WatchRequest, clusterpb.WatchResponse]("cluster.Watch", rpc.Control).
			ForJoiningNodes().WithoutPings()
	heartbeatMethod = rpc.NewMethod[clusterpb.Heartbeat, clusterpb.HeartbeatResponse]("cluster.Heartbeat", rpc.Control).
			ForStorageNodes()
	reportMethod = rpc.NewMethod[clusterpb.LivenessCursor, clusterpb.LivenessDelta]("cluster.Report", rpc.Control)
)

const (
	// reportInterval is the longest time between two reports to another tracker.
	reportInterval = 250 * time.Millisecond
	// retryInterval separates the attempts of a background call.
	retryInterval = 100 * time.Millisecond
)

// ControlServer runs a replica of the control group and its failure detector, while the map assigns one to this node.
type ControlServer struct {
	member  *Member
	machine *stateMachine
	// group is nil without a local replica.
	group atomic.Pointer[consensus.Group]
	// changed is broadcast when the map is published and after an urgent change of either liveness table.
	changed signal

	trackerMutex sync.Mutex
	tracker      *tracker
	// silentSiteCount is the tracker's countSilentSites at its last tick.
	silentSiteCount atomic.Uint32

	closed     <-chan struct{}
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewControlServer starts the server of a metadata node. It does not wait for peers.
func NewControlServer(host *consensus.Host, member *Member) (*ControlServer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &ControlServer{member: member, tracker: newTracker(member.self.Site), closed: ctx.Done(), cancel: cancel}
	// A new host may lack what its predecessor has acknowledged.
	member.onceUnassigned.Clear()
	s.machine = newStateMachine(s.changed.broadcast)
	startTracker := sync.OnceFunc(func() { s.goroutines.Go(func() { s.runTracker(ctx) }) })
	reconcile := func() error {
		return member.ReconcileReplica(ctx, host, ControlGroup, s.group.Load(), func() error {
			startTracker()
			return s.startReplica(host)
		}, func() { s.group.Store(nil) })
	}
	if err := reconcile(); err != nil {
		s.Close()
		return nil, err
	}
	transport := member.transport
	proposeMethod.Handle(transport, s.handlePropose)
	readMapMethod.Handle(transport, s.handleReadMap)
	readTombstoneMethod.Handle(transport, s.handleReadTombstone)
	watchMethod.Handle(transport, s.handleWatch)
	reportMethod.Handle(transport, s.handleReport)
	heartbeatMethod.HandleInline(transport, s.handleHeartbeat)
	member.serveHost(host)
	s.serveKnownMaps()
	s.goroutines.Go(func() { s.runSealing(ctx) })
	s.goroutines.Go(func() { member.RunReconciler(ctx, reconcile) })
	return s, nil
}

// Close stops the failure detector. The replica stops with its Host.
func (s *ControlServer) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// IsLeader reports whether this node believes that it leads the control group.
func (s *ControlServer) IsLeader() bool {
	group := s.group.Load()
	return group != nil && group.GetStatus().Leader == s.member.id
}

func (s *ControlServer) startReplica(host *consensus.Host) error {
	group, err := host.StartGroup(consensus.GroupConfig{
		ID:            ControlGroup,
		InitialVoters: s.member.GetMap().GetInitialVoters(ControlGroup),
		PrepareBackup: amendBackup,
		// The member's map may be older than the replica's own, and must not undo a membership change.
		GetReplicas: func() []rpc.NodeID {
			if own := s.machine.getMap(); own.version > 0 {
				return own.GetReplicas(ControlGroup)
			}
			return s.member.GetTopology().GetReplicas(ControlGroup)
		},
		GetPreferredLeader: func() rpc.NodeID { return s.member.GetTopology().GetPreferredLeader(ControlGroup) },
		StateMachine:       s.machine,
	})
	if err != nil {
		return fmt.Errorf("start the control group: %w", err)
	}
	s.group.Store(group)
	return nil
}

// checkRunning fails after Close, which leaves the handlers registered and the liveness tables frozen.
func (s *ControlServer) checkRunning() error {
	if wait.IsClosed(s.closed) {
		return rpc.Errorf(rpc.NotReady, "the metadata role of node %s is stopped", s.member.self.Name)
	}
	return nil
}

func (s *ControlServer) getGroup() (*consensus.Group, error) {
	if group := s.group.Load(); group != nil {
		return group, nil
	}
	return nil, rpc.Errorf(rpc.NotReady, "node %s has no replica of the control group", s.member.self.Name)
}

func (s *ControlServer) handlePropose(
	ctx context.Context, from rpc.NodeID, request *clusterpb.ProposeRequest,
) (*clusterpb.ProposeResponse, error) {
	if request.Command == nil {
		return nil, rpc.Errorf(rpc.Invalid, "the request has no command")
	}
	if err := cmp.Or(authorizeCommand(ctx, s.machine.getMap(), from, request.Command), authorizeCursor(ctx, request.Cursor)); err != nil {
		return nil, err
	}
	outcome, err := s.propose(ctx, request.Command)
	if err != nil {
		return nil, err
	}
	group, err := s.getGroup()
	if err != nil {
		return nil, err
	}
	response := &clusterpb.ProposeResponse{Outcome: outcome, Delta: s.machine.buildDelta(request.Cursor)}
	response.ConfirmedTerm, response.ConfirmedNonce, response.ConfirmedIndex = group.GetConfirmedEntry()
	return response, nil
}

func (s *ControlServer) propose(ctx context.Context, command *clusterpb.Command) (*clusterpb.Outcome, error) {
	if hasUnknownOperation(command) {
		return nil, rpc.Errorf(rpc.Invalid, "the command has an operation that this replica's release lacks")
	}
	command.FormatVersion = format.GetActive()
	if err := s.member.sealSecrets(command); err != nil {
		return nil, err
	}
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	group, err := s.getGroup()
	if err != nil {
		return nil, err
	}
	result, err := group.Propose(ctx, encoded, getDurability(command))
	if err != nil {
		return nil, err
	}
	outcome := &clusterpb.Outcome{}
	return outcome, outcome.UnmarshalVT(result)
}

// handleReadMap is a linearizable read. The first read of a new cluster installs the initial rows.
func (s *ControlServer) handleReadMap(ctx context.Context, _ rpc.NodeID, cursor *clusterpb.MapCursor) (*clusterpb.MapDelta, error) {
	if err := authorizeCursor(ctx, cursor); err != nil {
		return nil, err
	}
	group, err := s.getGroup()
	if err != nil {
		return nil, err
	}
	var delta *clusterpb.MapDelta
	var amendment *clusterpb.BackupAmendment
	err = group.Read(ctx, func(database *pebble.DB) (err error) {
		if delta = s.machine.buildDelta(cursor); delta.Version == 0 {
			amendment, err = loadSavedAmendment(database)
		}
		return err
	})
	if err != nil || delta.Version > 0 {
		return delta, err
	}
	config := s.member.config
	if config.Administrator == nil {
		return nil, rpc.Errorf(rpc.NotReady, "the cluster is not initialized, and node %q has no %s", s.member.self.Name, AdministratorFileName)
	}
	rows := config.buildInitialRows()
	if amendment != nil {
		rows = adaptInitialRows(rows, amendment, s.member.transport.GetHighestActiveVersion())
	}
	if _, err := s.propose(ctx, &clusterpb.Command{Id: []byte(rand.Text()), InitialRows: rows}); err != nil {
		return nil, err
	}
	return s.machine.buildDelta(cursor), nil
}

// handleWatch is a member's long poll. It answers from local state and needs no quorum.
func (s *ControlServer) handleWatch(ctx context.Context, _ rpc.NodeID, request *clusterpb.WatchRequest) (*clusterpb.WatchResponse, error) {
	if err := authorizeCursor(ctx, request.Map); err != nil {
		return nil, err
	}
	timeout := time.Duration(request.WaitMilliseconds) * time.Millisecond
	delta := s.waitForDelta(ctx, timeout, s.tracker.merged, request.Liveness, request.UrgentOnly, func() bool {
		return s.machine.getVersion() > request.Map.GetVersion() && len(s.machine.buildDelta(request.Map).Rows) > 0
	})
	return &clusterpb.WatchResponse{Map: s.machine.buildDelta(request.Map), Liveness: delta}, s.checkRunning()
}

// handleReport is another tracker's long poll.
func (s *ControlServer) handleReport(ctx context.Context, _ rpc.NodeID, cursor *clusterpb.LivenessCursor) (*clusterpb.LivenessDelta, error) {
	return s.waitForDelta(ctx, reportInterval, s.tracker.direct, cursor, false, func() bool { return false }), s.checkRunning()
}

// waitForDelta returns the changes of table after an urgent one, after timeout, or when isMapChanged holds.
func (s *ControlServer) waitForDelta(ctx context.Context, timeout time.Duration, table *livenessTable, cursor *clusterpb.LivenessCursor, urgentOnly bool, isMapChanged func() bool) *clusterpb.LivenessDelta {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.changed.waitUntil(ctx, func() bool {
		s.trackerMutex.Lock()
		urgent := table.hasUrgentChange(cursor)
		s.trackerMutex.Unlock()
		return urgent || isMapChanged()
	})
	s.trackerMutex.Lock()
	defer s.trackerMutex.Unlock()
	return table.buildDelta(cursor, urgentOnly, time.Now())
}

func (s *ControlServer) handleHeartbeat(from rpc.NodeID, heartbeat *clusterpb.Heartbeat, reply func(*clusterpb.HeartbeatResponse, error)) {
	_, err := s.getGroup()
	if err = cmp.Or(err, s.checkRunning()); err != nil {
		reply(nil, err)
		return
	}
	if heartbeat.Status != nil {
		s.updateTracker(func(now time.Time) { s.tracker.recordHeartbeat(from, heartbeat, now) })
	}
	reply(&clusterpb.HeartbeatResponse{MapVersion: s.machine.getVersion(), SilentSiteCount: s.silentSiteCount.Load()}, nil)
}

func (s *ControlServer) updateTracker(update func(now time.Time)) {
	s.trackerMutex.Lock()
	direct, merged := s.tracker.direct.urgentVersion, s.tracker.merged.urgentVersion
	update(time.Now())
	urgent := direct != s.tracker.direct.urgentVersion || merged != s.tracker.merged.urgentVersion
	s.trackerMutex.Unlock()
	if urgent {
		s.changed.broadcast()
	}
}

// runTracker drives the tracker's ticks and keeps one followReports goroutine for each other replica.
func (s *ControlServer) runTracker(ctx context.Context) {
	followed := map[rpc.NodeID]context.CancelFunc{}
	for ctx.Err() == nil {
		current := s.member.GetMap()
		replicas := current.GetReplicas(ControlGroup)
		for _, peer := range replicas {
			if peer != s.member.id && followed[peer] == nil {
				peerCtx, cancel := context.WithCancel(ctx)
				followed[peer] = cancel
				s.goroutines.Go(func() { s.followReports(peerCtx, peer) })
			}
		}
		for peer, cancel := range followed {
			if !slices.Contains(replicas, peer) {
				cancel()
				delete(followed, peer)
			}
		}
		wait.Pause(ctx, trackerTickInterval)
		s.updateTracker(func(now time.Time) {
			s.tracker.advanceTick(current.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED), now)
			s.silentSiteCount.Store(s.tracker.countSilentSites(current))
		})
	}
}

func (s *ControlServer) followReports(ctx context.Context, peer rpc.NodeID) {
	cursor := &clusterpb.LivenessCursor{}
	for ctx.Err() == nil {
		delta, err := reportMethod.Call(ctx, s.member.transport, peer, cursor)
		if err != nil {
			wait.Pause(ctx, retryInterval)
			continue
		}
		cursor = delta.GetCursor()
		s.updateTracker(func(now time.Time) { s.tracker.recordReport(peer, delta, now) })
	}
}
