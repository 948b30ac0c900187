package mutation

import (
	"slices"

	"github.com/mobula-store/mobula/test/history"
)

var (
	lostWriteChecks   = []history.Check{history.CheckLinearizability, history.CheckDurability}
	exactlyOnceChecks = []history.Check{history.CheckExactlyOnce}
)

// Mutants lists the deliberate bugs.
var Mutants = slices.Concat(historyMutants, packageMutants)

var historyMutants = []Mutant{
	{
		Name:   "no-segment-sync",
		Edits:  []Edit{{"internal/blob/appender.go", "g.file.SyncData()", "error(nil)"}},
		Checks: lostWriteChecks, Faults: []string{"kill-scheduler"},
	},
	{
		Name:   "no-log-sync",
		Edits:  []Edit{{"internal/consensus/wal/wal.go", "return l.file.SyncData()", "return nil"}},
		Checks: lostWriteChecks, Faults: []string{"kill-all"},
	},
	{
		// A restarted replica votes at once, whatever its disk has lost.
		Name: "no-restart-fence",
		Edits: []Edit{
			{"internal/consensus/recovery.go", "return r.recoveryProbe.evaluate(r.self, r.buildProbeReply(), r.group.getDesiredVoters())", "return probeComplete"},
		},
		Checks: lostWriteChecks, Faults: []string{"empty-witness-cut"}, NeedsProcesses: true,
	},
	{
		// The groups take no notice of the storage nodes' marks.
		Name: "no-marks",
		Edits: []Edit{
			{"internal/consensus/marks.go", "if !r.hasSeenLeader && r.markEntry.isBehind(mark) {", "if false {"},
			{"internal/consensus/history.go", "case markGeneration < generation:", "case markGeneration <= generation:"},
		},
		Checks: lostWriteChecks, Faults: []string{"roll-back-groups"},
	},
	{
		// A copy counts as an orphan before its write has been fenced.
		Name: "no-orphan-fence",
		Edits: []Edit{
			{"internal/maintenance/orphans.go", "undecided = append(undecided, ids[index])", "orphans = append(orphans, ids[index])"},
		},
		Checks: lostWriteChecks, Faults: []string{"pause-metadata"},
	},
	{
		Name:   "no-write-deduplication",
		Edits:  []Edit{{"internal/metadata/shard/mutation.go", "switch writer.States[position] {", "switch writer.States[position] & 1 {"}},
		Checks: lostWriteChecks, Faults: []string{"pause-metadata"},
	},
	{
		Name:   "no-read-quorum",
		Edits:  []Edit{{"internal/consensus/group.go", "if g.openRead == nil {", "if g.status.AppliedIndex > 1 {\ng.mutex.Unlock()\nreturn 0, nil\n} else if g.openRead == nil {"}},
		Checks: []history.Check{history.CheckMinority}, Faults: []string{"isolate-site"},
	},
	{
		// A holder keeps its lease until it hears of the end.
		Name: "no-lease-expiry",
		Edits: []Edit{
			{"internal/consensus/lease_read.go", "wait.ReadBootClock() < lease.expiry && readWallClock() < lease.wallExpiry", "wait.ReadBootClock() > 0"},
			{"internal/consensus/lease_read.go", "r.leaseExpiry <= r.loop.clock", "r.leaseExpiry == 0"},
		},
		Checks: lostWriteChecks, Faults: []string{"cut-metadata"},
	},
	{
		// An entry commits although a lease holder lacks it.
		Name:   "no-holder-wait",
		Edits:  []Edit{{"internal/consensus/lease.go", "if p != excluded && (", "if false && p != excluded && ("}},
		Checks: lostWriteChecks, Faults: []string{"cut-metadata"},
	},
	{
		// A lease holder answers while an entry for the key is in flight.
		Name:   "no-conflict-wait",
		Edits:  []Edit{{"internal/consensus/lease_read.go", "if len(spans) == 0 {", "if len(spans) >= 0 {"}},
		Checks: lostWriteChecks, Faults: []string{"kill-scheduler"}, EventFaults: []string{"at-finalization", "at-retry"},
	},
	{
		// A Raft majority confirms a write.
		Name:   "no-two-site-commit",
		Edits:  []Edit{{"internal/metadata/server.go", "durability := consensus.AllSites", "durability := consensus.Majority"}},
		Checks: []history.Check{history.CheckTwoSites}, Faults: []string{"kill-site"},
	},
	{
		Name:   "no-put-condition",
		Edits:  []Edit{{"internal/metadata/shard/objects.go", `etag != "*" && etag != current.FormatETag()`, "false"}},
		Checks: lostWriteChecks, Faults: []string{"kill-scheduler"},
	},
	{
		// A successor runs every task again, and the shards take each result.
		Name: "no-result-condition",
		Edits: []Edit{
			{"internal/metadata/shard/results.go", "if w.committed.contains(result.Ordinal) {", "if false {"},
			{"internal/job/scheduler/stages.go", "finished.addKey(row.Task)", ""},
		},
		Checks: exactlyOnceChecks, Faults: []string{"kill-scheduler"},
	},
	{
		// A node closes an output's ticket before the commit, and the shard links the copies all the same.
		// The orphan collector comes first if the result waits for a successor scheduler.
		Name: "no-output-ticket",
		Edits: []Edit{
			{"internal/metadata/shard/results.go", "if !w.consumeSequence(result.Blob.Id, result.Node, result.Progress) {", "if false {"},
			{"internal/job/agent/attempt.go", "outcome.IsRetained = t.output.hasTickets() ||", "defer t.output.close()\noutcome.IsRetained = t.output.hasTickets() ||"},
		},
		Checks: []history.Check{history.CheckExactlyOnce, history.CheckDurability}, Faults: []string{"kill-scheduler"}, EventFaults: []string{"unconfirmed-batch", "late-batch"},
	},
	{
		// A successor does not publish the files of its predecessor's results.
		Name:   "no-successor-publication",
		Edits:  []Edit{{"internal/job/scheduler/stages.go", "if outcome.HasFiles {", "if false {"}},
		Checks: exactlyOnceChecks, Faults: []string{"job-burst"},
	},
	{
		// Each shard pins its own instant, and holds no writes.
		Name:   "no-snapshot-barrier",
		Edits:  []Edit{{"internal/metadata/shard/mutation.go", "isHeld := m.findYoungestBlocker(mutation) != nil", "isHeld := false"}},
		Checks: []history.Check{history.CheckSnapshot}, Faults: []string{"pause-metadata"}, EventFaults: []string{"late-hold"},
	},
	{
		// A retry stores no fence, so an abandoned attempt is a write of its own.
		Name:   "no-retry-fence",
		Edits:  []Edit{{"internal/metadata/shard/attempts.go", "if m.hasFences() {", "if false {"}},
		Checks: lostWriteChecks, Faults: []string{"gateway-burst"},
	},
	{
		// A retry does not recognize the version of its own first attempt, and adds a second one.
		Name:   "no-invocation-id-in-version",
		Edits:  []Edit{{"internal/metadata/shard/mutation.go", "operation.PutObject.Object.InvocationId = mutation.Attempt.GetInvocationId()", ""}},
		Checks: []history.Check{history.CheckVersions}, Faults: []string{"gateway-burst"},
	},
	{
		// A read returns a staged record that nobody has confirmed.
		Name:   "no-confirmation-check",
		Edits:  []Edit{{"internal/metadata/confirmations.go", "return slices.Contains(c.writes[:], id)", "return slices.Contains(c.writes[:], id) || true"}},
		Checks: lostWriteChecks, Faults: []string{"cut-data-sites", "gateway-burst"},
	},
	{
		// Each replica stores a row of its own.
		Name:   "divergent-replicas",
		Edits:  []Edit{{"internal/metadata/shard/machine.go", "m.flushPending()", "m.flushPending()\nm.putValue([]byte{'~'}, fmt.Append(nil, &m.header))"}},
		Checks: []history.Check{history.CheckAvailability}, Faults: []string{"kill-scheduler"},
	},
	{
		// A read ignores the staged writes of its keys.
		Name:   "no-wait-for-staged",
		Edits:  []Edit{{"internal/metadata/shard/query_pending.go", "if len(pending) == 0 ||", "if len(pending) >= 0 ||"}},
		Checks: lostWriteChecks, Faults: []string{"gateway-burst"},
	},
	{
		// A batch that is resent under a new ticket commits its results again.
		Name:   "no-result-bitmap",
		Edits:  []Edit{{"internal/metadata/shard/results.go", "if w.committed.contains(result.Ordinal) {", "if false {"}},
		Checks: exactlyOnceChecks, EventFaults: []string{"unconfirmed-batch"},
	},
	{
		// The shards take the batches of a scheduler that has a successor.
		Name:   "no-epoch-check",
		Edits:  []Edit{{"internal/metadata/shard/results.go", "if batch.Epoch < state.Epoch {", "if false {"}},
		Checks: exactlyOnceChecks, EventFaults: []string{"late-file-batch"},
	},
	{
		// A successor scans the results without having fenced its predecessor.
		Name:   "no-predecessor-fence",
		Edits:  []Edit{{"internal/job/scheduler/stages.go", "if r.initial.Epoch == 1 {", "if true {"}},
		Checks: exactlyOnceChecks, EventFaults: []string{"late-file-batch"},
	},
	{
		// Files become visible before their task's result has been committed.
		Name: "publication-before-commit",
		Edits: []Edit{
			{"internal/job/scheduler/files.go", "ready, others, err := r.reserveFiles(batch.commits)", "ready, others, err := r.reserveFiles(batch.commits)\n" +
				"_ = r.publisher.Link(r.ctx, listPublications(ready, commit.publishesFiles))"},
		},
		Checks: exactlyOnceChecks, EventFaults: []string{"late-file-batch", "late-publication"},
	},
	{
		// A task's other attempts go on after its first result, and each result counts.
		Name:   "no-attempt-revocation",
		Edits:  []Edit{{"internal/job/scheduler/commits.go", "for len(a.task.attempts) > 0 {", "for false {"}},
		Checks: []history.Check{history.CheckExactlyOnce, history.CheckAvailability}, EventFaults: []string{"at-task"},
	},
	{
		// A result is reused although its input has another version.
		Name:   "no-reuse-fingerprint",
		Edits:  []Edit{{"internal/job/service/reuse.go", "reused.Result.InputFingerprint ==", "true || reused.Result.InputFingerprint =="}},
		Checks: []history.Check{history.CheckExactlyOnce, history.CheckSnapshot}, EventFaults: []string{"at-result-batch"},
	},
	{
		// A rolled-back group elects a leader, and halts only at its first comparison with a mark.
		Name:   "no-marks-in-election",
		Edits:  []Edit{{"internal/consensus/marks.go", "if !r.hasSeenLeader && r.markEntry.isBehind(mark) {", "if false {"}},
		Checks: lostWriteChecks, Faults: []string{"roll-back-groups"},
	},
	{
		Name:   "no-parity",
		Edits:  []Edit{{"internal/blob/parity.go", "if end > r.coveredSize {", "if end > 0 {"}},
		Checks: []history.Check{history.CheckAvailability}, Faults: []string{"bad-sectors"},
	},
	{
		// A replica that lags takes a mark for a loss.
		Name:   "no-mark-barrier",
		Edits:  []Edit{{"internal/consensus/marks.go", "if err := g.Read(ctx, view); err != nil {", "if err := g.View(ctx, 0, view); err != nil {"}},
		Checks: []history.Check{history.CheckAvailability}, Faults: []string{"cut-metadata"},
	},
	{
		// An abandoned attempt is staged although its retry has been answered.
		Name:   "no-fence-at-staging",
		Edits:  []Edit{{"internal/metadata/shard/mutation.go", "!m.mayStageAttempt(mutation) ||", ""}},
		Checks: lostWriteChecks, Faults: []string{"gateway-burst"}, EventFaults: []string{"at-retry", "at-staged-put"},
	},
}
