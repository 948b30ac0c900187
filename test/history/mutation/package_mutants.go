package mutation

// The workload cannot show the loss of these safeguards: it takes a restore, 45 minutes, or a client that
// overwrites, deletes or selects a job's outputs. So the tests of one package must fail instead.

var (
	shardTests       = PackageTests{"internal/metadata/shard", "."}
	markTests        = PackageTests{"internal/consensus", "Mark|Confirmed|Outvote"}
	restoreTests     = PackageTests{"internal/maintenance", "Mark|Restore|RolledBack"}
	chainTests       = PackageTests{"internal/object", "Chain|SurvivingSite|Attestation"}
	lostResultsTests = PackageTests{"internal/job/scheduler", "ShardsLack"}
)

var packageMutants = []Mutant{
	{Name: "no-row-occurrence", Tests: PackageTests{"internal/job/service", "TestTables"}, Edits: []Edit{
		{"internal/job/plan/rows.go", `DescribeInput(rowKey, row), row.GetOccurrence())`, `DescribeInput(rowKey, row), 0)`},
	}},
	{Name: "no-group-failure", Tests: PackageTests{"internal/job/service", "TestGroups"}, Edits: []Edit{
		{"internal/job/scheduler/groups.go", "case group.unexcusedCount > 0 && s.stage > 1:", "case false && s.stage > 1:"},
		{"internal/job/scheduler/groups.go", "case group.unexcusedCount > 0:", "case false:"},
	}},
	{Name: "no-key-blocks", Tests: PackageTests{"internal/metadata", "KeysInBlocks"}, Edits: []Edit{
		{"internal/metadata/shard/pins.go", ".HasBlocks = true", ".HasBlocks = false"},
	}},
	{Name: "no-batch-hold", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/barrier.go", "return mutation.Bucket != nil && mayPinPrefix(", "return false && mayPinPrefix("}}},
	{Name: "no-staged-output-check", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/results.go", "if w.pending.queues[", "if false && w.pending.queues["}}},
	{Name: "no-unpacking-in-apply", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/packed_results.go", "m.beforeRead = m.unpackRange", ""}}},
	{Name: "no-unpacking-for-copies", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/packed_results.go", "upper != nil || p.mayHaveCopy(lower)", "upper != nil"},
	}},
	{Name: "no-reservation-for-packed-files", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/reservation_table.go", "m.packed.needsReservation(group.number)", "false"},
	}},
	{Name: "no-unpacking-for-hashes", Tests: PackageTests{"internal/metadata", "StateHashesAgree"}, Edits: []Edit{
		{"internal/consensus/apply.go", "isNormalizing && isHashDue", "isNormalizing && false"},
	}},
	{Name: "no-output-placement-check", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/results.go", "if result.PlacementEpoch < w.header.PlacementEpoch {", "if false {"}}},
	{Name: "no-closed-job-check", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/results.go", "!state.Open && len(batch.Results) > 0", "false"}}},
	{Name: "no-publication-epoch", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/objects.go", `jobID != "" && condition.JobEpoch <`, "false && condition.JobEpoch <"}}},
	{Name: "no-reservation-check", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/mutation.go", "if m.changesReservedKey(mutation) {", "if false {"}}},
	{Name: "no-wait-for-reservations", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/barrier.go", "if m.hasReservedKey(", "if false && m.hasReservedKey("}}},
	{Name: "no-staging-at-ticket-close", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/writers.go", "else if len(m.unstagedFiles) > 0 {", "else if false {"},
	}},
	{Name: "no-staging-at-writer-expiry", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/writers.go", "return ticket.Writer == id", "return false"},
	}},
	{Name: "no-staging-at-placement-fence", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/placement.go", "m.stageFiles(func(WriteKey) bool { return true })", ""},
	}},
	{Name: "no-file-ticket", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/unlinked_files.go", "!isOpen || writer.States[position] != sequenceUndecided", "!isOpen"},
	}},
	{Name: "no-follow-order", Tests: PackageTests{"internal/job/service", "TestFollowerGets"}, Edits: []Edit{
		{"internal/job/service/follow.go", " && maphash.Bytes(f.seed, rows[count].Task) == f.expectedHashes[count]", ""},
	}},
	{Name: "no-wait-for-predecessors", Tests: PackageTests{"internal/job/service", "TestQueuedJobPins"}, Edits: []Edit{
		{"internal/job/service/queue.go", "isReady = false", ""},
	}},
	{Name: "no-final-count", Tests: lostResultsTests, Edits: []Edit{{"internal/job/scheduler/end.go", "; storedCount < expectedCount {", "; false {"}}},

	{Name: "no-lock-check", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/versions.go", "LockOverride); rejection", "LockOverride); false && rejection"},
	}},
	{Name: "no-null-version-lock", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/versions.go", `if versionID == "" && m.checkRemoval(`, "if false && m.checkRemoval("},
	}},
	{Name: "no-retention-gap", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/locks.go", "if gap.StartIndex <=", "if false && gap.StartIndex <="},
	}},
	{Name: "no-expiry-condition", Tests: shardTests, Edits: []Edit{
		{"internal/metadata/shard/objects.go", "if request.Expiry != nil &&", "if false &&"},
	}},
	{Name: "no-deadline", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/mutation.go", "if m.isLate(mutation) {", "if false {"}}},
	{Name: "no-refusal-fence", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "if refusal != nil && isRefused(attempt, refusal) {", "if false && refusal != nil {"}}},
	{Name: "no-version-fence", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "id != 0 && !version.DeleteMarker", "false && !version.DeleteMarker"}}},
	{Name: "no-first-attempt-fence", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "return !isSuccess || mutation.GetPutObject() == nil", "return false"}}},
	{Name: "no-fingerprint-fence", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/fingerprints.go", "if m.mayBeOvertaken(mutation) &&", "if false &&"}}},
	{Name: "no-expired-fence-check", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "return attempt.SignedUnixS <= m.header", "return false && attempt.SignedUnixS <= m.header"}}},

	{Name: "no-version-check-at-staging", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "m.findEarlierVersion(mutation); isApplied {", "m.findEarlierVersion(mutation); false && isApplied {"}}},
	{Name: "no-fingerprint-check-at-staging", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/attempts.go", "|| hasSameFingerprint(", "|| false && hasSameFingerprint("}}},
	{Name: "no-row-cache-invalidation", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/row_cache.go", "*slot = 0", "_ = slot"}}},
	{Name: "no-move-of-passed-garbage", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/garbage.go", "range passed {", "range passed[:0] {"}}},
	{Name: "early-fence-period-expiry", Tests: shardTests, Edits: []Edit{{"internal/metadata/shard/fences.go", "Number+1)*fencePeriodMs", "Number)*fencePeriodMs"}}},
	{Name: "no-provisional-near-copy", Tests: chainTests, Edits: []Edit{{"internal/object/chain.go", "small.IsProvisional = true", "small.IsProvisional = false"}}},
	{Name: "no-provisional-far-copy", Tests: chainTests, Edits: []Edit{{"internal/object/chain.go", "if isNearDurable {", "if true {"}}},
	{Name: "no-attestation", Tests: chainTests, Edits: []Edit{{"internal/object/chain.go", "s.attestNearCopies(batch)", "chain.recordEnd(true)"}}},
	{Name: "early-attestation", Tests: chainTests, Edits: []Edit{{"internal/object/chain.go", "if isNearDurable && isFarDurable {", "if isNearDurable {"}}},
	{Name: "no-attestation-refusal", Tests: chainTests, Edits: []Edit{{"internal/object/chain.go", "addResult(incarnation == chain.incarnations[index])", "addResult(index >= 0)"}}},
	{Name: "no-attestation-check", Tests: chainTests, Edits: []Edit{{"internal/metadata/resolution.go", " && slices.Contains(presences, blobpb.Presence_PRESENCE_ATTESTED):", ":"}}},

	{Name: "no-mark-collection", Tests: markTests, Edits: []Edit{{"internal/consensus/marks.go", "if !r.group.host.config.RequireMarks ||", "if true ||"}}},
	{Name: "no-mark-nonce", Tests: markTests, Edits: []Edit{{"internal/consensus/history.go", "case mark.GetNonce() == 0 ||", "case true ||"}}},
	{Name: "no-mark-tag", Tests: markTests, Edits: []Edit{{"internal/consensus/marks.go", "|| hmac.Equal(", "|| true || hmac.Equal("}}},
	{Name: "no-later-mark", Tests: markTests, Edits: []Edit{{"internal/consensus/history.go", "{mark, mark.Later}", "{mark}"}}},
	{Name: "one-site-mark", Tests: markTests, Edits: []Edit{{"internal/consensus/marks.go", "min(state.index, g.GetStatus().SiteIndex)", "state.index"}}},
	{Name: "no-check-before-deletion", Tests: restoreTests, Edits: []Edit{{"internal/maintenance/orphans.go", "return w.marks.checkShard(ctx, id.Shard)", "_ = ctx; return nil"}}},
	{Name: "no-kept-copies", Tests: restoreTests, Edits: []Edit{{"internal/maintenance/marks.go", "k.store != nil && !isContinuous(", "false && !isContinuous("}}},
}
