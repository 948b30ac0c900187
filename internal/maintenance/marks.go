package maintenance

// A storage node keeps a mark of each Raft group, by which the group can tell that it has lost entries; see
// consensus/marks.go. The node deletes a copy only if the shard that says so has the entry of its mark.
// Gateways and schedulers keep marks too: only they know of the writes that they have just confirmed, and
// a gateway that outlives a rollback of all other nodes has a map whose IDs the control group would give out again.
//
// After a forced recovery, a restore or a restart of most replicas, the shard may know nothing of confirmed writes. So when a mark
// moves to another epoch or over a gap, or the node has copies and no mark, all copies of the shard that it then holds are kept: they are never
// collected as orphans. A kept copy that a record references is still deleted with that record.

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A node renews its marks every minMarkInterval, or less often if the cluster would exceed markRenewalsPerSecond.
	minMarkInterval       = 500 * time.Millisecond
	markRenewalsPerSecond = 16
	// markRetryDivisor shortens the interval while a group gives no mark, since it may be waiting for this one.
	markRetryDivisor = 4
)

// copySet maps a writer and shard to the highest sequence whose copy is in the set.
type copySet map[copyKey]uint64

func makeWriterKey(id *blobpb.WriteID) copyKey { return copyKey{writer: id.Writer, shard: id.Shard} }

func (s copySet) add(id *blobpb.WriteID) {
	s[makeWriterKey(id)] = max(s[makeWriterKey(id)], id.Sequence)
}

func (s copySet) contains(id *blobpb.WriteID) bool {
	sequence, found := s[makeWriterKey(id)]
	return found && id.Sequence <= sequence
}

// markKeeper holds a node's marks.
type markKeeper struct {
	*Service
	// store is nil on a node without the storage role.
	store *blob.Store
	// changed wakes the goroutine that saves the marks.
	changed chan struct{}
	// onRecovery, if set, runs under the mutex when a shard's mark reaches a later generation.
	onRecovery func()

	mutex sync.Mutex
	// marks is indexed by group. An element is replaced, never modified.
	marks         []*consensuspb.Mark
	keptSequences copySet
	// unrenewed holds the groups that have given no mark since the last report, and reporting the hosts with a call in flight.
	unrenewed map[consensus.GroupID]bool
	reporting map[rpc.NodeID]bool
}

// startMarkKeeper precedes the arrival of any copy. It runs even if maintenance is disabled, as the groups wait for it.
func (s *Service) startMarkKeeper(store *blob.Store, onRecovery func()) *markKeeper {
	k := &markKeeper{
		Service: s, store: store, onRecovery: onRecovery, changed: make(chan struct{}, 1),
		keptSequences: copySet{}, unrenewed: map[consensus.GroupID]bool{}, reporting: map[rpc.NodeID]bool{},
	}
	file, saved := openMarkFile(s.config.FS, s.config.Directory)
	for _, kept := range saved.Kept {
		k.keptSequences.add(kept)
	}
	for _, group := range s.objects.Member.GetMap().ListGroups() {
		mark := &consensuspb.Mark{Group: uint32(group)}
		if int(group) < len(saved.Marks) && saved.Marks[group].Index != 0 {
			mark = saved.Marks[group]
		} else if k.hasCopies(group) {
			mark = consensus.NewLowestMark(group)
		}
		k.marks, k.unrenewed[group] = append(k.marks, mark), true
	}
	s.goroutines.Go(k.runRenewals)
	s.goroutines.Go(func() { k.runSaves(file) })
	return k
}

// hasCopies reports whether the node has a copy that the group must know of.
func (k *markKeeper) hasCopies(group consensus.GroupID) bool {
	if k.store == nil {
		return false
	}
	shardID, isShard := cluster.GetShard(group)
	return isShard && len(k.store.ListCopies(shardID, nil, 1)) > 0 || !isShard && k.store.GetUsage().CopyCount > 0
}

// getRenewalInterval paces the gateways apart from the storage nodes, which are many more.
func (k *markKeeper) getRenewalInterval() time.Duration {
	role := clusterpb.Role_ROLE_STORAGE
	if k.store == nil {
		role = clusterpb.Role_ROLE_GATEWAY
	}
	return max(minMarkInterval, time.Duration(len(k.objects.Member.GetMap().ListNodes(role)))*time.Second/markRenewalsPerSecond)
}

func (k *markKeeper) runRenewals() {
	for renewalTime := time.Now(); k.ctx.Err() == nil; {
		interval := k.getRenewalInterval()
		isRenewalDue := !time.Now().Before(renewalTime)
		if isRenewalDue {
			// The jitter spreads the nodes' marks over time, so that the newest is always recent.
			renewalTime = time.Now().Add(interval*3/4 + rand.N(interval/2))
		}
		k.reportMarks(isRenewalDue)
		wait.Pause(k.ctx, interval/markRetryDivisor)
		k.mutex.Lock()
		isComplete := len(k.unrenewed) == 0
		k.mutex.Unlock()
		if isComplete {
			wait.Pause(k.ctx, time.Until(renewalTime))
		}
	}
}

// reportMarks sends the unrenewed marks to all hosts of their groups, and if isRenewalDue the others to those in this site.
func (k *markKeeper) reportMarks(isRenewalDue bool) {
	topology, transport := k.objects.Member.GetTopology(), k.objects.Member.GetTransport()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	reports := map[rpc.NodeID]*consensuspb.MarkReport{}
	for _, group := range topology.ListGroups() {
		isRetry := k.unrenewed[group]
		if !isRetry && !isRenewalDue {
			continue
		}
		k.unrenewed[group] = true
		k.advanceToConfirmedEntry(group)
		for _, host := range topology.GetReplicas(group) {
			if !k.reporting[host] && (isRetry || topology.GetNode(host).GetSite() == transport.Self().Site) {
				if reports[host] == nil {
					reports[host] = k.newReport()
				}
				reports[host].Marks = append(reports[host].Marks, k.marks[group])
			}
		}
	}
	for host, report := range reports {
		k.reporting[host] = true
		k.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(k.ctx, object.RequestTimeout)
			defer cancel()
			reply, _ := consensus.MarksMethod.Call(ctx, transport, host, report) // The groups stay unrenewed.
			k.mutex.Lock()
			defer k.mutex.Unlock()
			delete(k.reporting, host)
			k.acceptSuccessors(report, reply)
		})
	}
}

// advanceToConfirmedEntry makes a group's mark cover the writes that this node has confirmed. Only an entry of the mark's
// term is known to follow the mark, so one of a later term is kept beside it. The result has no tag. It runs under the mutex.
func (k *markKeeper) advanceToConfirmedEntry(group consensus.GroupID) {
	if !k.config.ConfirmsWrites {
		return
	}
	mark, confirmed := k.marks[group], &consensuspb.Mark{Group: uint32(group)}
	if shardID, isShard := cluster.GetShard(group); isShard {
		confirmed.Term, confirmed.Nonce, confirmed.Index = k.objects.Metadata.GetConfirmedEntry(shardID)
	} else {
		confirmed.Term, confirmed.Nonce, confirmed.Index = k.objects.Member.GetConfirmedEntry()
	}
	switch {
	case mark.Nonce != 0 && confirmed.Term == mark.Term && confirmed.Index > mark.Index:
		confirmed.Nonce, confirmed.Later = mark.Nonce, mark.Later
		k.marks[group] = confirmed
	case confirmed.Nonce != 0 && mark.Index == 0:
		k.marks[group] = confirmed
	case confirmed.Nonce != 0 && confirmed.Term > mark.Term && (confirmed.Term > mark.Later.GetTerm() || confirmed.Term == mark.Later.Term && confirmed.Index > mark.Later.Index):
		k.marks[group] = &consensuspb.Mark{Group: mark.Group, Term: mark.Term, Nonce: mark.Nonce, Index: mark.Index, Later: confirmed}
	default:
		return
	}
	wait.Notify(k.changed)
}

func (k *markKeeper) newReport() *consensuspb.MarkReport {
	self := k.objects.Member.GetTransport().Self()
	return &consensuspb.MarkReport{Holder: self.Name, Site: self.Site, LacksStore: k.store == nil}
}

// acceptSuccessors runs under the mutex.
func (k *markKeeper) acceptSuccessors(report *consensuspb.MarkReport, reply *consensuspb.MarkList) {
	for _, successor := range reply.GetMarks() {
		group := consensus.GroupID(successor.Group)
		position := slices.IndexFunc(report.Marks, func(mark *consensuspb.Mark) bool { return mark.Group == successor.Group })
		if position < 0 {
			continue
		}
		if successor.Nonce != 0 {
			delete(k.unrenewed, group)
		}
		// A successor is known to follow only the mark that was sent.
		previous := report.Marks[position]
		if k.marks[group] != previous || successor.Nonce == previous.Nonce && successor.Index == previous.Index {
			continue
		}
		if shardID, isShard := cluster.GetShard(group); isShard {
			k.objects.Metadata.RecordConfirmedEntry(shardID, successor.Term, successor.Nonce, successor.Index)
			if k.store != nil && !isContinuous(previous, successor) {
				k.keepCopies(shardID)
			}
			if k.onRecovery != nil && getGeneration(successor) > getGeneration(previous) {
				k.onRecovery()
			}
		}
		k.marks[group] = successor
		wait.Notify(k.changed)
	}
}

func getGeneration(mark *consensuspb.Mark) uint64 {
	generation, _ := consensus.SplitTerm(mark.Term)
	return generation
}

// sumShardGenerations counts the forced recoveries and restores of shards that this node has seen.
func (k *markKeeper) sumShardGenerations() (sum uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, mark := range k.marks[cluster.GetShardGroup(0):] {
		sum += getGeneration(mark)
	}
	return sum
}

// isContinuous reports whether the history of successor is known to have every write that a holder of previous has stored.
func isContinuous(previous, successor *consensuspb.Mark) bool {
	return previous.Index == 0 || previous.Nonce != 0 && consensus.GetEpoch(previous.Term) == consensus.GetEpoch(successor.Term) && successor.GapIndex <= previous.Index
}

func (k *markKeeper) keepCopies(shardID uint32) {
	copyCount := 0
	_ = visitCopies(k.store, shardID, func(stored blob.CopyInfo) error {
		k.keptSequences.add(stored.ID)
		copyCount++
		return nil
	})
	if copyCount > 0 {
		k.logger.Info("the shard's history may have a gap, so its present copies will not be collected as orphans", "shard", shardID, "copy_count", copyCount)
	}
}

func (k *markKeeper) isKept(id *blobpb.WriteID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.keptSequences.contains(id)
}

// keepListedCopies keeps ids, and the earlier copies of their writers.
func (k *markKeeper) keepListedCopies(ids []*blobpb.WriteID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, id := range ids {
		k.keptSequences.add(id)
	}
	wait.Notify(k.changed)
}

func (k *markKeeper) cloneKeptCopies() copySet {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return maps.Clone(k.keptSequences)
}

// releaseKeptCopies forgets the writers of released, unless more of their copies have been kept since.
func (k *markKeeper) releaseKeptCopies(released copySet) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for writer, sequence := range released {
		if k.keptSequences[writer] == sequence {
			delete(k.keptSequences, writer)
		}
	}
	wait.Notify(k.changed)
}

func (k *markKeeper) getMark(group consensus.GroupID) *consensuspb.Mark {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.marks[group]
}

// checkShard fails unless the shard now has the entry of this node's mark, or isKept covers the copies that it may have forgotten.
func (k *markKeeper) checkShard(ctx context.Context, shardID uint32) error {
	group := cluster.GetShardGroup(shardID)
	for {
		report, mark := k.newReport(), k.getMark(group)
		report.Marks = []*consensuspb.Mark{mark}
		reply, err := requestSuccessor(ctx, k.objects.Member, report)
		if err != nil {
			return err
		}
		k.mutex.Lock()
		k.acceptSuccessors(report, reply)
		k.mutex.Unlock()
		if isContinuous(mark, reply.Marks[0]) {
			return nil
		}
		if reply.Marks[0].Nonce == 0 {
			return rpc.Errorf(rpc.SiteUnreachable, "shard %d has no entry of its term in every data site yet", shardID)
		}
	}
}

// requestSuccessor sends a report of one mark, which is compared after a linearizable read.
func requestSuccessor(ctx context.Context, member *cluster.Member, report *consensuspb.MarkReport) (*consensuspb.MarkList, error) {
	group := consensus.GroupID(report.Marks[0].Group)
	report.Linearizable = true
	return consensus.Route(ctx, member.GetRouter(), group, func(ctx context.Context, host rpc.NodeID) (*consensuspb.MarkList, error) {
		reply, err := consensus.MarksMethod.Call(ctx, member.GetTransport(), host, report)
		if err == nil && len(reply.Marks) == 0 {
			return nil, rpc.Errorf(rpc.NotReady, "node %d has no replica of group %d", host, group)
		}
		return reply, err
	})
}

// runSaves is not awaited by deletions. An old mark detects less, and at worst makes the node keep its copies again.
// The last save starts after k.ctx has ended, so after a clean stop the marks cover every write that the node has confirmed.
func (k *markKeeper) runSaves(file *markFile) {
	for hasFailed, isLastSave := false, false; !isLastSave; {
		select {
		case <-k.changed:
		case <-k.ctx.Done():
		}
		isLastSave = k.ctx.Err() != nil
		k.mutex.Lock()
		if isLastSave {
			for group := range k.marks {
				k.advanceToConfirmedEntry(consensus.GroupID(group))
			}
		}
		state := &maintenancepb.MarkState{Marks: slices.Clone(k.marks)}
		for writer := range maps.Keys(k.keptSequences) {
			state.Kept = append(state.Kept, &blobpb.WriteID{Shard: writer.shard, Writer: writer.writer, Sequence: k.keptSequences[writer]})
		}
		k.mutex.Unlock()
		err := file.saveState(state)
		if err != nil && !hasFailed {
			k.logger.Warn("the marks of the metadata were not saved", "error", err)
		}
		hasFailed = err != nil
		// The replies of several hosts share a write.
		wait.Pause(k.ctx, minMarkInterval/markRetryDivisor)
	}
}
