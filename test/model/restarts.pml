/*
 * The restart rule with two overlapping restarts (internal/consensus/recovery.go).
 *
 * Five voters. The leader of term 1 has sent one entry, which any replica may sync at any later time. A replica
 * without it may instead vote in term 2 for a candidate without it. WIPED may restart with an empty disk. INTACT
 * may restart with its disk, and so forget the other restart. They do so in either order, and each then probes
 * its peers one by one. Responses stay in flight for any time.
 *
 * Invariant: no later leader lacks a committed entry. Each BUG_ macro removes one safeguard, and must violate it.
 */

#define LEADER 0
#define WIPED 1
#define INTACT 2

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define IS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) >= 3)

/* Sets of replicas. */
byte has_entry = 1, in_second_term, restarted, isolated, knows_wipe, knows_intact_restart;
/* Responses that are safe to count, and those whose sender did not know of the wipe. */
byte acknowledgements, early_acknowledgements, votes, early_votes;
byte probed_by_wiped, probed_by_intact;
bool probe_found_entry, committed, entry_lost;

inline learn_intact_restart(node) {
#ifndef BUG_REPLY_OF_ENDED_INCARNATION_COUNTS
	probed_by_wiped = probed_by_wiped & ~(node == WIPED && !HAS(knows_intact_restart, WIPED) -> BIT(INTACT) : 0);
#endif
	knows_intact_restart = knows_intact_restart | BIT(node)
}

inline act(node) {
	if
	:: !HAS(isolated | in_second_term, node) ->
		has_entry = has_entry | BIT(node);
		acknowledgements = acknowledgements | BIT(node);
		early_acknowledgements = early_acknowledgements | BIT(node) & ~knows_wipe
	:: !HAS(isolated | has_entry, node) && !(node == WIPED && probe_found_entry) ->
		in_second_term = in_second_term | BIT(node);
		votes = votes | BIT(node);
		early_votes = early_votes | BIT(node) & ~knows_wipe
	:: HAS(isolated, WIPED) && node != WIPED ->
		if
		:: HAS(knows_intact_restart, node) -> learn_intact_restart(WIPED)
		:: else
		fi;
		probed_by_wiped = probed_by_wiped | BIT(node); knows_wipe = knows_wipe | BIT(node);
		probe_found_entry = probe_found_entry || HAS(has_entry, node);
		in_second_term = in_second_term | (HAS(in_second_term, node) -> BIT(WIPED) : 0)
	:: HAS(isolated, INTACT) && node != INTACT ->
		probed_by_intact = probed_by_intact | BIT(node);
#ifndef BUG_PROBE_OMITS_INCARNATIONS
		knows_wipe = knows_wipe | (HAS(knows_wipe, node) -> BIT(INTACT) : 0);
#endif
		learn_intact_restart(node)
	fi
}

active proctype cluster() {
	do
	:: atomic {
		if
		:: act(0)
		:: act(1)
		:: act(2)
		:: act(3)
		:: act(4)
		:: !HAS(restarted, WIPED) ->
			restarted = restarted | BIT(WIPED); isolated = isolated | BIT(WIPED); knows_wipe = BIT(WIPED);
			has_entry = has_entry & ~BIT(WIPED); in_second_term = in_second_term & ~BIT(WIPED);
			acknowledgements = acknowledgements & ~BIT(WIPED); votes = votes & ~BIT(WIPED);
			knows_intact_restart = knows_intact_restart & ~BIT(WIPED)
		:: !HAS(restarted, INTACT) ->
			restarted = restarted | BIT(INTACT); isolated = isolated | BIT(INTACT); knows_intact_restart = BIT(INTACT);
			knows_wipe = knows_wipe & ~BIT(INTACT)
		:: IS_MAJORITY(probed_by_wiped) -> isolated = isolated & ~BIT(WIPED); probed_by_wiped = 0
		:: IS_MAJORITY(probed_by_intact) -> isolated = isolated & ~BIT(INTACT); probed_by_intact = 0
		:: IS_MAJORITY(acknowledgements) || IS_MAJORITY(early_acknowledgements) && !HAS(knows_wipe, LEADER) -> committed = true
		:: IS_MAJORITY(votes) || IS_MAJORITY(early_votes) -> entry_lost = true
		fi;
		assert(!(committed && entry_lost))
	}
	od
}
