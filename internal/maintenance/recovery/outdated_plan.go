package recovery

// Any time may pass between a restore's plan and its installations: the request may be a resend, or its gateway may pause.
// A group that has been recovered meanwhile may have confirmed writes, which nobody has agreed to undo.

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/rpc"
)

var errRollbackSuperseded = rpc.Errorf(rpc.Conflict, "a shard has been recovered or has resumed its writes during this rollback, as by another command, "+
	"so this one replaces no shard; if 'mobula admin status' reports an interrupted rollback, %s", interruptedRollbackAdvice)

// isReplaced reports whether the group of upload has begun an epoch since the preview. A client of version 4 omits the term.
func (r *restoration) isReplaced(upload api.BackupGroup) bool {
	return upload.ReplacedTerm != 0 && hasLaterGeneration(findHighestTerm(r.View, consensus.GroupID(upload.Group)), upload.ReplacedTerm)
}

// confirmRollback replaces no group. It succeeds if an earlier attempt of request has replaced all of them.
func (s *Service) confirmRollback(ctx context.Context, r *restoration, request *api.RestoreRequest) error {
	refusal := rpc.Errorf(rpc.Conflict, "a group has been recovered since the plan was made, as by an earlier attempt of this request, so this "+
		"one replaces none; if 'mobula admin status' reports an interrupted rollback, %s", interruptedRollbackAdvice)
	if slices.ContainsFunc(request.Uploads, func(upload api.BackupGroup) bool { return !r.isReplaced(upload) }) {
		return refusal
	}
	getReplacedTerm := func(group consensus.GroupID) uint64 { return request.Uploads[group].ReplacedTerm }
	if err := s.waitForNewEpochs(ctx, r.Map, r.groups, getReplacedTerm); err != nil {
		return err
	}
	states, err := readStates(ctx, s.objects.Metadata)
	if err != nil {
		return err
	}
	for shardID, state := range states {
		if state.RestoredIndex != request.Backup.Groups[cluster.GetShardGroup(uint32(shardID))].Index {
			return refusal
		}
	}
	topology.AppendFormatted(&r.plan.Warnings, "an earlier attempt of this request has returned every group to the backup, so this one replaces none")
	return s.completeRestore(ctx, r)
}

// checkSuspendedView fails if r does not describe the groups as suspended has them.
func (r *restoration) checkSuspendedView(suspended topology.View, backup *api.Backup) error {
	for _, group := range r.groups {
		if r.mayHaveRecovered(suspended, backup, group) {
			return rpc.Errorf(rpc.Conflict, "%s has changed since the plan was made, as by the return or the stop of a replica, so this request replaces no group; "+
				"see 'mobula admin status' before you repeat it", topology.FormatGroup(group))
		}
	}
	return nil
}

// mayHaveRecovered reports whether group may have confirmed writes that r would undo without the operator's consent.
func (r *restoration) mayHaveRecovered(suspended topology.View, backup *api.Backup, group consensus.GroupID) bool {
	planned, plannedTerm, _ := chooseRestoreSource(r.View, group) // The plan has checked the error.
	if r.isRollback {
		return hasLaterGeneration(findHighestTerm(suspended, group), plannedTerm)
	}
	if slices.ContainsFunc(r.ListReplicas(group), func(replica topology.Replica) bool { return suspended.Reports[replica.Node] == nil }) {
		return true
	}
	source, _, err := chooseRestoreSource(suspended, group)
	if err != nil {
		return true
	}
	if backup != nil && isBehindBackup(source, backup.Groups[group]) != isBehindBackup(planned, backup.Groups[group]) {
		return true
	}
	// The log of a halted group still grows with each election.
	_, isLost := suspended.DescribeStop(group)
	return !isLost && topology.CompareLogs(source, planned) > 0
}
