package metadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

var (
	proposeMethod = rpc.NewMethod[metadatapb.ProposeRequest, metadatapb.ProposeResponse]("metadata.Propose", rpc.Control).
			ForStorageNodesIf(authorizeStorageProposal)
	// Both methods run any query. Pages travel apart from the small messages.
	lookupMethod = rpc.NewMethod[metadatapb.Query, metadatapb.Answer]("metadata.Lookup", rpc.Control).ForStorageNodes()
	scanMethod   = rpc.NewMethod[metadatapb.Query, metadatapb.Answer]("metadata.Scan", rpc.Data).ForStorageNodes()
)

const (
	// waitCheckInterval separates the checks of a query that waits for the end of a hold.
	waitCheckInterval = time.Second
	// copyScanTimeout bounds the wait of a scan of a node's copies for pending writes. It outlasts one resolution.
	copyScanTimeout = blockedResolutionDelay + probeTimeout + replacementTimeout
	// minVoterCount is the number of replicas below which a write would not survive the loss of a node.
	minVoterCount = 2
)

// Server runs the shard replicas that the cluster map assigns to this node.
type Server struct {
	host   *consensus.Host
	member *cluster.Member
	logger *slog.Logger
	self   rpc.NodeID
	// records and blobs serve the resolvers.
	records *Client
	blobs   *blob.Client
	// replicas is indexed by shard; an element is nil without a local replica.
	replicas  []atomic.Pointer[replica]
	fillMutex wait.Mutex
	// unpackMutex lets one replica at a time unpack results in the background, into unpackedRun.
	unpackMutex wait.Mutex
	unpackedRun shard.UnpackedRun
	scans       *scanLimiter
	cancelJob   shard.JobCanceller

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// replicaMachine is a shard's state machine together with what one replica knows apart from the log.
type replicaMachine struct {
	*shard.Machine
	confirmations
	clocks replicaClocks
}

type replica struct {
	group    *consensus.Group
	machine  *replicaMachine
	resolver *resolver
	cancel   context.CancelFunc
	// unpackMutex keeps queries from unpacking the same results at once.
	unpackMutex wait.Mutex

	gate, reconciliationGate *credit.Gate
}

// NewServer starts the assigned replicas and follows the map. It does not wait for peers. records is the node's one client.
// A restore passes each active job to cancelJob, before any scheduler can read it.
func NewServer(host *consensus.Host, records *Client, cancelJob shard.JobCanceller, logger *slog.Logger) (*Server, error) {
	ctx, cancel := context.WithCancel(context.Background())
	member, transport := records.member, records.transport
	s := &Server{
		host: host, member: member, logger: logger, self: transport.Self().ID, cancel: cancel,
		records: records, blobs: blob.NewClient(transport), cancelJob: cancelJob, scans: newScanLimiter(runtime.GOMAXPROCS(0)),
		replicas: make([]atomic.Pointer[replica], member.GetMap().GetShardCount()),
	}
	if err := s.reconcileReplicas(ctx); err != nil {
		s.Close()
		return nil, err
	}
	proposeMethod.HandleInline(transport, s.handlePropose)
	clockMethod.Handle(transport, s.handleReadClock)
	lookupMethod.Handle(transport, s.handleQuery)
	scanMethod.Handle(transport, s.handleQuery)
	blob.ServeProbeRelay(transport)
	s.goroutines.Go(func() { member.RunReconciler(ctx, func() error { return s.reconcileReplicas(ctx) }) })
	return s, nil
}

// Close stops the server's goroutines. The replicas stop with their Host.
func (s *Server) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// GetStatus returns the status of each local replica, by shard.
func (s *Server) GetStatus() map[uint32]consensus.Status {
	statuses := map[uint32]consensus.Status{}
	for shardID := range s.replicas {
		if local := s.replicas[shardID].Load(); local != nil {
			statuses[uint32(shardID)] = local.group.GetStatus()
		}
	}
	return statuses
}

// IsLeader reports whether the local replica of a shard believes that it leads. It is a hint.
func (s *Server) IsLeader(shardID uint32) bool { return s.GetLeaderTerm(shardID) != 0 }

// GetLeaderTerm returns the term in which this node leads a shard, or 0.
func (s *Server) GetLeaderTerm(shardID uint32) uint64 {
	if local := s.replicas[shardID].Load(); local != nil {
		if status := local.group.GetStatus(); status.Leader == s.self {
			return status.Term
		}
	}
	return 0
}

func (s *Server) reconcileReplicas(ctx context.Context) (err error) {
	defer func() { s.host.GetBudget().SetReplicaCount(len(s.GetStatus())) }()
	for position := range s.replicas {
		shardID := uint32(position)
		var running *consensus.Group
		if local := s.replicas[shardID].Load(); local != nil {
			running = local.group
		}
		err = errors.Join(err, s.member.ReconcileReplica(ctx, s.host, cluster.GetShardGroup(shardID), running,
			func() error { return s.startReplica(ctx, shardID) }, func() { s.replicas[shardID].Swap(nil).cancel() }))
	}
	return err
}

// prepareBackup takes an encoded metadatapb.Backup.
func (s *Server) prepareBackup(shardID uint32, batch *pebble.Batch, amendment []byte) error {
	backup := &metadatapb.Backup{}
	if err := backup.UnmarshalVT(amendment); err != nil {
		return err
	}
	return shard.PrepareBackup(shardID, batch, backup, s.cancelJob)
}

func (s *Server) startReplica(ctx context.Context, shardID uint32) error {
	groupID, machine := cluster.GetShardGroup(shardID), newReplicaMachine(shardID)
	machine.CancelJob, machine.ShardCount = s.cancelJob, len(s.replicas)
	group, err := s.host.StartGroup(consensus.GroupConfig{
		ID:                 groupID,
		InitialVoters:      s.member.GetMap().GetInitialVoters(groupID),
		GetReplicas:        func() []rpc.NodeID { return s.member.GetAssignedReplicas(groupID) },
		GetPreferredLeader: func() rpc.NodeID { return s.member.GetTopology().GetPreferredLeader(groupID) },
		StateMachine:       machine,
		EncodeClockCommand: machine.encodeClockCommand,
		PrepareBackup:      func(batch *pebble.Batch, amendment []byte) error { return s.prepareBackup(shardID, batch, amendment) },
	})
	if err != nil {
		return fmt.Errorf("start shard %d: %w", shardID, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	local := &replica{group: group, machine: machine, cancel: cancel}
	local.gate, local.reconciliationGate = s.host.GetBudget().NewGate(), s.host.GetBudget().NewReconciliationGate()
	local.resolver = newResolver(s, shardID, local)
	s.replicas[shardID].Store(local)
	s.goroutines.Go(func() { local.resolver.run(ctx) })
	s.goroutines.Go(func() { s.expireHolds(ctx, local) })
	s.goroutines.Go(func() { s.fillKeyFilters(ctx, local) })
	s.goroutines.Go(func() { s.unpackResults(ctx, local) })
	s.goroutines.Go(func() { s.runCleanup(ctx, local) })
	return nil
}

func (s *Server) getReplica(shardID uint32) (*replica, error) {
	if int(shardID) >= len(s.replicas) {
		return nil, rpc.Errorf(rpc.Invalid, "shard %d does not exist; the cluster has %d", shardID, len(s.replicas))
	}
	if local := s.replicas[shardID].Load(); local != nil {
		return local, nil
	}
	return nil, rpc.Errorf(rpc.NotReady, "node %s has no replica of shard %d", s.member.GetTransport().Self().Name, shardID)
}

// handlePropose runs on the connection's reader, and the event loop replies, so a user's command needs no goroutine.
func (s *Server) handlePropose(_ rpc.NodeID, request *metadatapb.ProposeRequest, reply func(*metadatapb.ProposeResponse, error)) {
	local, err := s.getReplica(request.Shard)
	if err != nil {
		reply(nil, err)
		return
	}
	start := func(reply func(*metadatapb.ProposeResponse, error)) {
		if err := local.startProposal(request, reply); err != nil {
			reply(nil, err)
		}
	}
	gate, work := local.gate, classifyProposal(request)
	if work.Class == credit.User {
		start(reply)
		return
	}
	go func() {
		if err := gate.Acquire(context.Background(), work); err != nil { // It waits at most credit.MaxWait.
			reply(nil, err)
			return
		}
		start(func(response *metadatapb.ProposeResponse, err error) {
			gate.Release(work)
			reply(response, err)
		})
	}()
}

func (r *replica) startProposal(request *metadatapb.ProposeRequest, reply func(*metadatapb.ProposeResponse, error)) error {
	// A replica cannot apply a command of a later version, so none may enter the log.
	if version := request.Command.GetVersion(); version < format.OldestActive || version > shard.FormatVersion {
		return rpc.Errorf(rpc.Invalid, "command has version %d, expected %d to %d", version, format.OldestActive, shard.FormatVersion)
	}
	durability := consensus.AllSites
	if request.Majority {
		durability = consensus.Majority
	} else if len(r.group.GetStatus().Voters) < minVoterCount {
		return rpc.Errorf(rpc.NotReady, "shard %d has one replica after a forced recovery, and a write needs %d", request.Shard, minVoterCount)
	}
	encoded, err := request.Command.MarshalVT()
	if err != nil {
		return err
	}
	return r.group.StartProposal(encoded, durability, func(result []byte, err error) {
		response := r.newResponse()
		response.Reply = result
		response.ConfirmedTerm, response.ConfirmedNonce, response.ConfirmedIndex = r.group.GetConfirmedEntry()
		reply(response, err)
	})
}

func (r *replica) proposeCommand(ctx context.Context, command *metadatapb.Command, durability consensus.Durability) ([]byte, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	return r.group.Propose(ctx, encoded, durability)
}

func (s *Server) handleQuery(ctx context.Context, from rpc.NodeID, query *metadatapb.Query) (*metadatapb.Answer, error) {
	local, err := s.getReplica(query.Shard)
	if err != nil {
		return nil, err
	}
	answer, err := s.answerQuery(ctx, from, local, query)
	if _, isPacked := errors.AsType[*shard.PackedResultsError](err); isPacked {
		return s.answerAfterUnpacking(ctx, from, local, query, err)
	}
	return answer, err
}

// answerQuery may fail with shard.PackedResultsError.
func (s *Server) answerQuery(ctx context.Context, from rpc.NodeID, local *replica, query *metadatapb.Query) (*metadatapb.Answer, error) {
	releaseJobPage, err := s.scans.acquireJobPage(ctx, query)
	if err != nil {
		return nil, err
	}
	defer releaseJobPage()
	held, err := local.acquireCredit(ctx, query)
	if err != nil {
		return nil, err
	}
	defer held.releaseWork(0)
	var answer *metadatapb.Answer
	var published shard.Published
	var blockers []*shard.Pending
	var decisive *shard.Pending
	// The query waits for the pending writes up to horizon, and never for later ones.
	horizon := query.MinimumIndex
	view := func(database *pebble.DB) (err error) {
		// A write leaves Pending only after the database has it, so this precedes the read.
		if published = local.machine.GetPublished(); horizon == 0 {
			horizon = published.AppliedIndex
		}
		err = s.scans.runInSlot(ctx, query, func() (err error) {
			var cost time.Duration
			answer, cost, err = local.machine.RunQuery(ctx, database, query)
			held.recordRun(query, answer, cost)
			return err
		})
		if releaseJobPage(); err == nil {
			blockers, err = shard.FindBlockers(database, query, answer, published.Pending, horizon, local.machine.isConfirmed)
		}
		if decisive = shard.FindDecisiveWrite(query, blockers); decisive != nil {
			s.requestFinalization(database, query.Shard, decisive)
		}
		return err
	}
	// spans, unless nil, bounds the keys for which horizon includes every confirmed write.
	var spans []consensus.Span
	switch {
	case query.MinimumIndex != 0:
		err = local.group.View(ctx, query.MinimumIndex, view)
	case shard.HasReadSpans(query):
		err = local.group.ReadSpans(ctx, func(database *pebble.DB) ([]consensus.Span, error) {
			horizon = 0
			if err := view(database); err != nil {
				return nil, err
			}
			spans = shard.ListReadSpans(query, answer)
			return spans, nil
		})
	default:
		err = local.group.Read(ctx, func(database *pebble.DB) error {
			horizon = 0
			return view(database)
		})
	}
	if err == nil && (len(blockers) > 0 || answer.Waiting) {
		defer local.group.Watch()()
	}
	for start := time.Now(); err == nil && (len(blockers) > 0 || answer.Waiting); {
		if query.GetScanCopies() != 0 && time.Since(start) > copyScanTimeout {
			// A write may be undecidable until a dead node is removed, and that node's repair and removal need this scan.
			shard.AddStagedCopies(query, answer, blockers)
			break
		}
		if slices.ContainsFunc(blockers, func(write *shard.Pending) bool { return write.Index != 0 }) {
			err = local.waitForPending(ctx, blockers, decisive, !shard.IsAdvisory(query))
		} else {
			// A stalled hold can have thousands of waiters, so other entries do not wake them.
			// The timeout covers the abort of a held write, and a replica that stops.
			err = waitForChange(ctx, published.HoldsChanged, waitCheckInterval)
		}
		if err == nil {
			err = local.group.View(ctx, horizon, view)
		}
		if shard.IsAdvisory(query) {
			if err == nil {
				shard.AddStagedBytes(query, answer, blockers)
			}
			break
		}
	}
	if err != nil {
		return nil, s.convertQueryError(query.Shard, err)
	}
	answer.AppliedIndex, answer.LeaseHolder = horizon, uint32(local.group.GetStatus().LeaseHolder)
	if spans != nil && query.GetListObjects() != nil {
		if bytes.Compare(shard.ListReadSpans(query, answer)[0].End, spans[0].End) > 0 {
			// Keys were deleted during the wait for blockers, and the page has grown beyond spans.
			return s.handleQuery(ctx, from, query)
		}
		// The next page must be a linearizable read too.
		answer.AppliedIndex = 0
	}
	return answer, nil
}

// waitForChange fails only if ctx ends before changed is closed or timeout has passed.
func waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) error {
	select {
	case <-changed:
	case <-time.After(timeout):
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// convertQueryError makes the client try another replica if this one cannot read its database.
func (s *Server) convertQueryError(shardID uint32, err error) error {
	if _, isPacked := errors.AsType[*shard.PackedResultsError](err); isPacked || rpc.IsTransient(err) {
		return err
	}
	s.logger.Error("shard replica cannot read its database", "shard", shardID, "error", err)
	return rpc.Errorf(rpc.NotReady, "replica of shard %d is damaged: %w", shardID, err)
}
