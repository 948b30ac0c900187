/*
 * Read leases, commit notices and restarts together (internal/consensus/lease.go, notice.go and recovery.go).
 *
 * Five voters: 0 and 1 in the leader's site, 2 and 3 in the other, and the witness 4. The leader of term 1 appends one
 * entry at some time. Before and after, it may grant a lease to 2 or 3 or both, as when the holder changes, and send
 * a notice to 2, which may forward it to 3. Replicas without the entry may vote in term 2 for a candidate without it. Any one replica may
 * restart with an empty disk, or with -DINTACT_RESTART with its own. Messages are delayed or lost at will. leases.pml checks the timers; here a grant simply outlasts its lease.
 *
 * Invariants: every lease holder has a confirmed entry, and no later leader lacks it.
 * Each BUG_ macro removes one safeguard, and must violate one.
 */

#define LEADER 0
#define FOLLOWER 2
#define STANDBY 3
#define NOBODY 5
#define LEADER_SITE 3
#define FOLLOWER_SITE 12

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* Sets of replicas. */
byte has_entry, in_second_term, knows_restart, probed;
/* Responses that are safe to count, and those sent before their sender knew of the restart. */
byte acknowledgements, early_acknowledgements, votes, early_votes;
/* Grants in force at the leader, those in flight, those among them that name the entry, and the leases in use. */
byte granted, grants_in_flight, grants_with_entry, leases;

byte restarted = NOBODY;
bool is_written, probe_found_entry, has_notice, notice_echoes_restart, leader_committed, confirmed, entry_lost;

#define IS_ACTIVE(node) (node != restarted || COUNT(probed) >= 3)
#define IS_IN_FIRST_TERM(node) (IS_ACTIVE(node) && !HAS(in_second_term, node))
#define IS_LEADING (restarted != LEADER && IS_IN_FIRST_TERM(LEADER))

inline choose_responses(current, early, is_unaware) {
	if
	:: counted = current
	:: is_unaware -> counted = early
	fi
}

inline drop_grant(node) {
	grants_in_flight = grants_in_flight & ~BIT(node); grants_with_entry = grants_with_entry & ~BIT(node)
}

inline act(node) {
	if
	:: is_written && IS_IN_FIRST_TERM(node) && !HAS(acknowledgements, node) ->
		has_entry = has_entry | BIT(node);
		acknowledgements = acknowledgements | BIT(node);
		early_acknowledgements = early_acknowledgements | BIT(node) & ~knows_restart
	:: is_written && IS_IN_FIRST_TERM(node) && !HAS(has_entry, node) && !(node == restarted && probe_found_entry) ->
		in_second_term = in_second_term | BIT(node); leases = leases & ~BIT(node); drop_grant(node);
		votes = votes | BIT(node);
		early_votes = early_votes | BIT(node) & ~knows_restart
	:: restarted == NOBODY ->
		restarted = node; knows_restart = BIT(node);
#ifndef INTACT_RESTART
		has_entry = has_entry & ~BIT(node); in_second_term = in_second_term & ~BIT(node);
#endif
		acknowledgements = acknowledgements & ~BIT(node); votes = votes & ~BIT(node);
#ifndef BUG_GRANT_OUTLIVES_RESTART
		drop_grant(node);
#endif
		leases = leases & ~BIT(node)
	:: restarted != NOBODY && node != restarted && !IS_ACTIVE(restarted) && !HAS(probed, node) ->
		probed = probed | BIT(node); knows_restart = knows_restart | BIT(node);
		probe_found_entry = probe_found_entry || HAS(has_entry, node);
		in_second_term = in_second_term | (HAS(in_second_term, node) -> BIT(restarted) : 0);
		/* Which peers replied no longer matters. */
		probed = (COUNT(probed) >= 3 -> 7 : probed)
	:: restarted != NOBODY && (node == LEADER || node == FOLLOWER) && !HAS(knows_restart, node) -> knows_restart = knows_restart | BIT(node)
	fi
}

/* A leader that names only its commit index overlooks an entry that a notice commits elsewhere. */
#ifdef BUG_GRANT_NAMES_COMMIT_INDEX
#define GRANT_NAMES_ENTRY leader_committed
#else
#define GRANT_NAMES_ENTRY is_written
#endif

inline handle_lease(node) {
	if
	/* A restarted replica uses only a grant that echoes its new epoch. */
	:: IS_LEADING && !HAS(grants_in_flight, node) && (node != restarted || IS_ACTIVE(node) && HAS(knows_restart, LEADER)) ->
		granted = granted | BIT(node); grants_in_flight = grants_in_flight | BIT(node);
		grants_with_entry = grants_with_entry | (GRANT_NAMES_ENTRY -> BIT(node) : 0)
	:: HAS(grants_in_flight, node) && IS_IN_FIRST_TERM(node) && (HAS(has_entry, node) || !HAS(grants_with_entry, node)) ->
		leases = leases | BIT(node); drop_grant(node)
	:: HAS(granted, node) -> granted = granted & ~BIT(node); leases = leases & ~BIT(node); drop_grant(node)
	fi
}

#ifdef BUG_NOTICE_IGNORES_OTHER_HOLDER
#define NOTICE_WAITS_FOR 0
#else
#define NOTICE_WAITS_FOR (granted & ~BIT(FOLLOWER))
#endif

#ifdef BUG_NOTICE_NOT_FENCED
#define IS_CURRENT_EPOCH true
#else
#define IS_CURRENT_EPOCH (notice_echoes_restart == HAS(knows_restart, FOLLOWER))
#endif

/* The notice waits for every holder but its own target, so that target forwards it only once it has committed. */
#ifdef BUG_NOTICE_FORWARDED_ON_RECEIPT
#define MAY_FORWARD (has_notice && IS_CURRENT_EPOCH)
#else
#define MAY_FORWARD confirmed
#endif

active proctype cluster() {
	byte counted;
	do
	:: atomic {
		if
		:: act(0)
		:: act(1)
		:: act(2)
		:: act(3)
		:: act(4)
		:: handle_lease(FOLLOWER)
		:: handle_lease(STANDBY)
		:: IS_LEADING && !is_written -> is_written = true; has_entry = BIT(LEADER)
		:: IS_LEADING && is_written ->
			choose_responses(acknowledgements, early_acknowledgements, !HAS(knows_restart, LEADER));
			if
			:: COUNT(counted) >= 3 && (counted & LEADER_SITE) && (counted & FOLLOWER_SITE) && !(granted & ~counted) ->
				leader_committed = true; confirmed = true
			:: COUNT(counted & ~BIT(FOLLOWER)) >= 2 && (counted & LEADER_SITE) && !(NOTICE_WAITS_FOR & ~counted) ->
				has_notice = true; notice_echoes_restart = HAS(knows_restart, LEADER) && HAS(knows_restart, FOLLOWER)
			:: skip
			fi
		:: has_notice && IS_CURRENT_EPOCH && IS_IN_FIRST_TERM(FOLLOWER) && HAS(acknowledgements, FOLLOWER) -> confirmed = true
		:: MAY_FORWARD && IS_IN_FIRST_TERM(STANDBY) && HAS(acknowledgements, STANDBY) -> confirmed = true
		:: !entry_lost -> choose_responses(votes, early_votes, true); entry_lost = COUNT(counted) >= 3
		fi;
		counted = 0;
		assert(!(confirmed && entry_lost));
		assert(!confirmed || !(leases & ~has_entry))
	}
	od
}
