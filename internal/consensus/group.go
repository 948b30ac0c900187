package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/rpc"
)

// GroupID identifies a Raft group.
type GroupID uint32

// ReservedKeyPrefix starts the keys that this package stores in a group's database.
const ReservedKeyPrefix = 0x00

const (
	// MaxCommandBytes bounds one command.
	MaxCommandBytes = 32 << 20
	// entryTargetBytes is the size at which an entry takes no further command.
	entryTargetBytes = 256 << 10
	// maxProposalBytes and maxProposalCount bound a replica's unanswered proposals.
	maxProposalBytes = 64 << 20
	maxProposalCount = 1 << 16
)

var errStopped = rpc.Errorf(rpc.NotReady, "replica is stopped")

// StateMachine is the deterministic state of one replica. All of it is in the group's database.
type StateMachine interface {
	// Load rebuilds in-memory state at start and after the database was replaced, by a
	// snapshot or by an empty one. No Apply or View runs during Load.
	Load(reader pebble.Reader) error
	// Apply executes one command. The commands of one log entry share index. batch is
	// indexed, and is committed atomically with the applied index. After an error the
	// database is rebuilt if a peer has applied the entry, and otherwise the replica stops.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error)
	// Publish runs after Load and after a batch is committed, before its readers resume.
	// Except for a BatchingStateMachine, that is also before its proposers resume.
	Publish(appliedIndex uint64)
}

// GroupConfig configures one replica.
type GroupConfig struct {
	ID GroupID
	// InitialVoters is the membership at the creation of the cluster. It never changes,
	// and a replica that is added later is not in it.
	InitialVoters []rpc.NodeID
	// GetReplicas returns the membership according to the cluster map, or nil if that is
	// unknown. The leader changes the voters to match. It must not block.
	GetReplicas func() []rpc.NodeID
	// GetPreferredLeader returns the voter that should lead, or 0 to let the group ID select one. It may be nil, and must not block.
	GetPreferredLeader func() rpc.NodeID
	StateMachine       StateMachine
	// EncodeClockCommand, if set, returns a command that the leader appends ahead of proposals, so that the
	// state machine knows the time of each to within clockInterval. It must not block.
	EncodeClockCommand func() []byte
	// PrepareBackup, if set, changes a backup's rows before a restore installs them. batch is indexed.
	PrepareBackup func(batch *pebble.Batch, amendment []byte) error
}

// Durability is the condition under which a proposal is confirmed.
type Durability uint8

const (
	// AllSites requires a majority that includes a replica of each data site.
	AllSites Durability = iota
	// Majority requires a Raft majority. It is for the system's own bookkeeping.
	Majority
)

// Status describes a replica. Its slices are read-only.
type Status struct {
	Leader       rpc.NodeID
	Term         uint64
	AppliedIndex uint64
	// Recovering is set while the replica neither votes nor answers.
	Recovering bool
	// IsLagging is set while the replica refuses requests because it applies its entries too late. See lag.go.
	IsLagging bool
	// IsDiskStalled is set while the replica takes no entries, because its log does not complete a write.
	IsDiskStalled bool
	// Blocker says why a replica that has had no leader since its start is recovering, unless it only lacks a majority.
	Blocker string
	// IsBehindMark is set if Blocker is a mark that is beyond every log that the replica has heard of.
	IsBehindMark bool
	// HaltReason is set while the group refuses all requests because it has lost entries. See history.go.
	HaltReason string
	// MarkTerm is the highest term of a mark that the replica collected at its start, or has refused.
	MarkTerm uint64
	// SiteIndex is the last entry known to be committed and durable in every data site.
	SiteIndex uint64
	Voters    []rpc.NodeID
	Learners  []rpc.NodeID
	// LeaseHolder is the replica of this site that answers requests soonest, or 0. It is a hint for a Router.
	LeaseHolder rpc.NodeID
	// SilentSite names a data site that does not acknowledge the leader's messages.
	SilentSite string
	// StateHash is the hash of the database at StateHashIndex, from the latest comparison.
	StateHash      []byte
	StateHashIndex uint64
	// HashMismatchIndex is the last index at which a voter reported another hash, or 0.
	HashMismatchIndex uint64
	// DiscardCount is how often the database was found damaged or divergent since the
	// start, and DiscardReason is the latest cause.
	DiscardCount  int
	DiscardReason string
	// SnapshotCount is the number of snapshots installed since the start.
	SnapshotCount int
	// Failure is set once the replica is stopped or its log has failed.
	Failure error
}

// Group is the local replica of a Raft group. Every method works on any replica.
type Group struct {
	host   *Host
	config GroupConfig
	logger *slog.Logger
	// incarnation is the node ID and a random number. See consensuspb.Envelope.
	incarnation uint64
	store       *store
	applier     *applier
	// replica belongs to the event loop.
	replica   *replica
	spanCache spanCache

	restoreTarget restoreTarget
	// superseded belongs to the event loop once the replica has started. See getSupersededState.
	superseded *supersededState

	// ctx ends the goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex  sync.Mutex
	status Status
	lease  leaseView
	// statusChanged, if not nil, is closed at the next change of status.
	statusChanged chan struct{}
	// The batches that the loop has not yet taken.
	newProposals  []*proposalBatch
	openProposals [Majority + 1]*proposalBatch
	openRead      *readBatch
	// The totals of all unanswered proposals.
	proposalBytes, proposalCount int
	// confirmedEntry is that of the last AllSites proposal that has succeeded.
	confirmedEntry entryID
	// appliedTerm holds the term and the nonce of the last applied entry that has one.
	appliedTerm atomic.Pointer[termNonce]
}

func startGroup(host *Host, config GroupConfig) (*Group, error) {
	g := &Group{
		host: host, config: config, logger: host.config.Logger.With("group", config.ID),
		incarnation: uint64(host.self.ID)<<32 | uint64(rand.Uint32()),
	}
	g.applier = newApplier(g)
	g.store = newStore(g)
	if err := g.loadSupersededState(); err != nil {
		return nil, err
	}
	state, err := g.store.open()
	if err != nil {
		return nil, err
	}
	g.applier.state = state
	g.ctx, g.cancel = context.WithCancel(context.Background())
	host.loop.call(func() { startReplica(g, state) })
	g.goroutines.Go(g.applier.run)
	return g, nil
}

// stop waits for the handover of leadership until ctx ends, and then for the delivery of the shutdown record.
func (g *Group) stop(ctx context.Context) error {
	handedOver := make(chan struct{})
	g.host.loop.call(func() { g.replica.beginHandover(handedOver) })
	select {
	case <-handedOver:
	case <-ctx.Done():
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	g.host.loop.call(func() {
		g.replica.sendShutdownRecord(&deliveries)
		g.replica.stop(errStopped)
	})
	g.cancel()
	g.goroutines.Wait()
	return errors.Join(g.restoreTarget.close(), g.store.close())
}

// post runs event on the loop, unless the replica has stopped by then.
func (g *Group) post(event func(r *replica)) { g.host.loop.post(g.bindEvent(event)) }

func (g *Group) bindEvent(event func(r *replica)) func() {
	return func() {
		if r := g.replica; r.status.Failure == nil {
			r.activate()
			event(r)
		}
	}
}

// Propose replicates command and returns the result of its local Apply. Concurrent proposals
// share log entries. After an error (NoMajority, SiteUnreachable, Overloaded, NotReady) the
// command may still be applied, so a command that the caller resends must be idempotent.
func (g *Group) Propose(ctx context.Context, command []byte, durability Durability) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var result []byte
	outcome := newCompletion()
	if err := g.StartProposal(command, durability, func(applied []byte, err error) {
		result = applied
		outcome.complete(err)
	}); err != nil {
		return nil, err
	}
	if err := outcome.wait(ctx); err != nil {
		return nil, err
	}
	return result, nil
}

// StartProposal is Propose without a goroutine. It copies command. Unless it fails, done
// runs once on the host's event loop, within proposalTimeout, and must not block.
func (g *Group) StartProposal(command []byte, durability Durability, done func(result []byte, err error)) error {
	if len(command) > MaxCommandBytes {
		return rpc.Errorf(rpc.Invalid, "command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.status.Failure != nil {
		return g.status.Failure
	}
	if g.proposalBytes+len(command) > maxProposalBytes || g.proposalCount >= maxProposalCount {
		return rpc.Errorf(rpc.Overloaded, "group %d has %d unanswered proposals of %d bytes", g.config.ID, g.proposalCount, g.proposalBytes)
	}
	batch := g.openProposals[durability]
	if batch == nil || len(batch.data)+len(command) > entryTargetBytes {
		batch = newProposalBatch(durability, binary.MaxVarintLen32+len(command))
		g.openProposals[durability], g.newProposals = batch, append(g.newProposals, batch)
		g.host.loop.pacedEvents.Push(g.bindEvent((*replica).takeProposals))
	}
	batch.data, batch.callbacks = appendField(batch.data, command), append(batch.callbacks, done)
	batch.commandBytes += len(command)
	g.proposalCount++
	g.proposalBytes += len(command)
	return nil
}

// requestReadIndex returns an applied index that includes every command committed before the call.
func (g *Group) requestReadIndex(ctx context.Context) (uint64, error) {
	g.mutex.Lock()
	if err := g.status.Failure; err != nil {
		g.mutex.Unlock()
		return 0, err
	}
	if g.openRead == nil {
		g.openRead = &readBatch{completion: newCompletion()}
		g.post((*replica).takeRead)
	}
	batch := g.openRead
	g.mutex.Unlock()
	if err := batch.wait(ctx); err != nil {
		return 0, err
	}
	return batch.index, nil
}

// View calls view with the local state once it includes minimumIndex. It needs no quorum,
// but fails with NotReady if the replica stays in recovery.
func (g *Group) View(ctx context.Context, minimumIndex uint64, view func(database *pebble.DB) error) error {
	isReady := func(status *Status) bool { return !status.Recovering }
	if status := g.GetStatus(); status.HaltReason != "" {
		return g.newHaltedError(status.HaltReason)
	} else if status.IsDiskStalled && status.AppliedIndex < minimumIndex {
		return g.newDiskStallError()
	} else if status.Recovering {
		recoveryCtx, cancel := context.WithTimeout(ctx, startupTimeout)
		defer cancel()
		if err := g.waitForStatus(recoveryCtx, isReady); errors.Is(err, context.DeadlineExceeded) {
			return g.newRecoveringError()
		}
	}
	if status := g.GetStatus(); status.Failure != nil || !isReady(&status) || status.AppliedIndex < minimumIndex {
		indexCtx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		err := g.waitForStatus(indexCtx, func(status *Status) bool { return isReady(status) && status.AppliedIndex >= minimumIndex })
		if err != nil && ctx.Err() == nil && indexCtx.Err() != nil {
			// The index may be from a history that a restore has ended. A linearizable read includes any other.
			return g.Read(ctx, view)
		} else if err != nil {
			return err
		}
	}
	return g.store.view(minimumIndex, view)
}

// GetStatus never blocks on the disk or the network.
func (g *Group) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status
}

// waitForStatus calls condition with the mutex held.
func (g *Group) waitForStatus(ctx context.Context, condition func(*Status) bool) error {
	for {
		g.mutex.Lock()
		if err := g.status.Failure; err != nil || condition(&g.status) {
			g.mutex.Unlock()
			return err
		}
		if g.statusChanged == nil {
			g.statusChanged = make(chan struct{})
		}
		changed := g.statusChanged
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (g *Group) publishStatus(status *Status, lease leaseView) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.status, g.lease = *status, lease
	if g.statusChanged != nil {
		close(g.statusChanged)
		g.statusChanged = nil
	}
}

func (g *Group) newRecoveringError() error {
	if blocker := g.GetStatus().Blocker; blocker != "" {
		return rpc.Errorf(rpc.NotReady, "replica of group %d on node %s does not serve: %s", g.config.ID, g.host.self.Name, blocker)
	}
	return rpc.Errorf(rpc.NotReady, "replica of group %d on node %s is recovering", g.config.ID, g.host.self.Name)
}

// getDesiredVoters returns the sorted result of GetReplicas.
func (g *Group) getDesiredVoters() []uint64 {
	if g.config.GetReplicas == nil {
		return nil
	}
	voters := rpc.ConvertIDs[uint64](g.config.GetReplicas())
	slices.Sort(voters)
	return slices.Compact(voters)
}

// completion is the outcome of a batch of requests. Only the loop completes it.
type completion struct {
	done chan struct{}
	err  error
	// deadline is in the loop's time.
	deadline time.Duration
}

func newCompletion() completion { return completion{done: make(chan struct{})} }

func (c *completion) complete(err error) {
	c.err = err
	close(c.done)
}

func (c *completion) wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
