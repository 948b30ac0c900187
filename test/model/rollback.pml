/*
 * The rules for a rollback that no mark shows (internal/consensus/rollback.go).
 *
 * Five voters. The leader of term 1 has sent one entry. Any replica may restart any number of times, with or without
 * its disk, until a leader of term 2 is elected. Probes and elections are single steps; restarts.pml and shutdown_record.pml have their detail.
 *
 * Checked: a leader that lacks the committed entry starts with a gap nonce; a replica that knows of the commit keeps the
 * entry; the group halts only after a loss. Each BUG_ macro removes one safeguard, and must violate one of these.
 */

#define LEADER 0

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define ASSIGN(set, node, condition) set = set & ~BIT(node) | (condition -> BIT(node) : 0)
#define IS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) >= 3)
#define BEHIND_PROBE (probe_found_entry & ~has_entry)

#if defined(BUG_UNVERIFIED_REPLICA_CONFIRMS)
#define CONFIRMING (~BEHIND_PROBE)
#elif defined(BUG_REPLICA_BEHIND_ITS_PROBE_CONFIRMS)
#define CONFIRMING verified
#else
#define CONFIRMING (verified & ~BEHIND_PROBE)
#endif

#if defined(BUG_NO_CONFLICT_CHECK)
#define CONFLICTING 0
#elif defined(BUG_UNCOMMITTED_ENTRY_CONFLICTS)
#define CONFLICTING has_entry
#else
#define CONFLICTING knows_commit
#endif

/* Sets of replicas. */
byte has_entry = 1, knows_commit, isolated, probe_found_entry, verified = 31, chosen;
bool has_first_leader = true, committed;
byte node;

inline restart_replica() {
	if
	:: ASSIGN(has_entry, node, false); ASSIGN(knows_commit, node, false)
	:: skip
	fi;
	has_first_leader = has_first_leader && node != LEADER
}

active proctype cluster() {
	do
	:: atomic {
		select(node : 0 .. 4);
		select(chosen : 0 .. 31);
		if
		:: chosen == 0 && has_first_leader && !HAS(isolated, node) ->
			if
			:: ASSIGN(has_entry, node, true)
			:: IS_MAJORITY(has_entry & ~isolated) -> committed = true
			:: committed && HAS(has_entry, node) -> ASSIGN(knows_commit, node, true)
			/* Even an old disk may have the nonce of the leader's term. */
#ifdef BUG_HEARTBEAT_VERIFIES
			:: ASSIGN(verified, node, true)
#else
			:: HAS(has_entry, node) || !committed -> ASSIGN(verified, node, true)
#endif
			fi
		/* A crash. */
		:: chosen == 0 ->
			restart_replica();
			ASSIGN(isolated, node, true); ASSIGN(verified, node, false); ASSIGN(probe_found_entry, node, false)
		/* A graceful restart whose shutdown record is returned. */
#ifdef BUG_UNVERIFIED_REPLICA_SENDS_SHUTDOWN_RECORD
		:: chosen == 0 && !HAS(isolated | BEHIND_PROBE, node) ->
#else
		:: chosen == 0 && HAS(verified & ~BEHIND_PROBE, node) ->
#endif
			ASSIGN(probe_found_entry, node, HAS(has_entry, node)); ASSIGN(verified, node, true);
			restart_replica()
		/* A first probe, or a further one that replaces its result. */
		:: HAS(isolated | BEHIND_PROBE, node) && !HAS(chosen, node) && IS_MAJORITY(chosen) ->
#ifdef BUG_FURTHER_PROBE_KEEPS_VERIFICATION
			ASSIGN(verified, node, (HAS(verified, node) || IS_MAJORITY(chosen & CONFIRMING)));
#else
			ASSIGN(verified, node, IS_MAJORITY(chosen & CONFIRMING));
#endif
			ASSIGN(probe_found_entry, node, (chosen & has_entry) != 0); ASSIGN(isolated, node, false)
		/* The chosen replicas elect a leader without the entry, whose log then reaches node. */
		:: IS_MAJORITY(chosen) && (chosen & (isolated | has_entry | probe_found_entry)) == 0 ->
			assert(!committed || (chosen & ~verified) != 0);
			if
			:: HAS(CONFLICTING, node) -> assert(committed)
			:: else -> assert(!HAS(knows_commit, node))
			fi;
			node = 0; chosen = 0;
			break
		:: else
		fi;
		node = 0; chosen = 0
	}
	od
}
