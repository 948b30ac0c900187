/*
 * The commit notice and the restart rule (internal/consensus/notice.go and recovery.go).
 *
 * Five voters: 0 and 1 in the leader's site, 2 and 3 in the other, and the witness 4. The leader of term 1
 * has sent one entry, which any replica may sync at any later time. A replica without it may instead vote
 * in term 2 for a candidate without it. Any one replica may restart with an empty disk, and then probes
 * its peers one by one. Messages are delayed or lost at will, so pauses and the loss of a site are
 * runs in which some replicas take no step.
 *
 * Invariants: a confirmed entry was synced in both data sites, no later leader lacks it, and every
 * ReadIndex answer includes it. Each BUG_ macro removes one safeguard, and must violate one.
 */

#define LEADER 0
#define FOLLOWER 2
#define NOBODY 5
#define LEADER_SITE 3
#define FOLLOWER_SITE 12

#ifdef BUG_PROBE_OF_TWO
#define PROBE_SIZE 2
#else
#define PROBE_SIZE 3
#endif

#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* Sets of replicas. The leader has the entry in memory from the start. */
byte has_entry = 1, in_second_term, knows_restart;
/* Responses that are safe to count, and those sent before their sender knew of the restart. */
byte acknowledgements, early_acknowledgements, votes, early_votes;

byte restarted = NOBODY, probed;
bool probe_found_entry;

bool has_notice, notice_echoes_restart, leader_committed, confirmed, entry_lost;
/* For the invariant only. */
byte ever_synced;

#define IS_ACTIVE(node) (node != restarted || COUNT(probed) >= PROBE_SIZE)
#define IS_IN_FIRST_TERM(node) (IS_ACTIVE(node) && !(in_second_term & BIT(node)))
#define IS_LEADING (restarted != LEADER && IS_IN_FIRST_TERM(LEADER))
#define KNOWS_RESTART(node) ((knows_restart & BIT(node)) != 0)

inline confirm() {
	confirmed = true;
	assert((ever_synced & LEADER_SITE) && (ever_synced & FOLLOWER_SITE))
}

/* A response of the previous incarnation counts only together with others that do not reveal the restart. */
inline choose_responses(current, early, is_unaware) {
	if
	:: counted = current
#ifdef BUG_RESPONSES_NOT_FENCED
	:: counted = current | early
#else
	:: is_unaware -> counted = early
#endif
	fi
}

inline act(node) {
	if
	:: IS_IN_FIRST_TERM(node) && !(acknowledgements & BIT(node)) ->
		has_entry = has_entry | BIT(node); ever_synced = ever_synced | BIT(node);
		acknowledgements = acknowledgements | BIT(node);
		early_acknowledgements = early_acknowledgements | BIT(node) & ~knows_restart
	:: IS_IN_FIRST_TERM(node) && !(has_entry & BIT(node)) && !(node == restarted && probe_found_entry) ->
		in_second_term = in_second_term | BIT(node);
		votes = votes | BIT(node);
		early_votes = early_votes | BIT(node) & ~knows_restart
	:: restarted == NOBODY ->
		restarted = node; knows_restart = BIT(node);
		has_entry = has_entry & ~BIT(node); in_second_term = in_second_term & ~BIT(node);
		acknowledgements = acknowledgements & ~BIT(node); votes = votes & ~BIT(node)
	:: restarted != NOBODY && node != restarted && !IS_ACTIVE(restarted) && !(probed & BIT(node)) ->
		probed = probed | BIT(node); knows_restart = knows_restart | BIT(node);
#ifndef BUG_PROBE_IGNORES_LOGS
		probe_found_entry = probe_found_entry || (has_entry & BIT(node));
#endif
#ifndef BUG_PROBE_IGNORES_TERMS
		in_second_term = in_second_term | ((in_second_term & BIT(node)) -> BIT(restarted) : 0)
#endif
	:: restarted != NOBODY && !KNOWS_RESTART(node) -> knows_restart = knows_restart | BIT(node)
	fi
}

#ifdef BUG_NOTICE_NOT_FENCED
#define IS_CURRENT_EPOCH true
#else
#define IS_CURRENT_EPOCH (notice_echoes_restart == KNOWS_RESTART(FOLLOWER))
#endif

#ifdef BUG_COMMIT_BEFORE_OWN_SYNC
#define HAS_SYNCED true
#else
#define HAS_SYNCED (acknowledgements & BIT(FOLLOWER))
#endif

#ifdef BUG_RECEIPT_COUNTS_AS_SYNC
#define NOTICE_RESPONSES (counted & ~BIT(FOLLOWER) | BIT(LEADER))
#else
#define NOTICE_RESPONSES (counted & ~BIT(FOLLOWER))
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
		:: IS_LEADING ->
			choose_responses(acknowledgements, early_acknowledgements, !KNOWS_RESTART(LEADER));
			if
			:: COUNT(counted) >= 3 && (counted & LEADER_SITE) && (counted & FOLLOWER_SITE) -> leader_committed = true; confirm()
			:: COUNT(NOTICE_RESPONSES) >= 2 && (NOTICE_RESPONSES & LEADER_SITE) ->
				/* The envelope that brings the follower's new epoch also reveals the restart. */
				has_notice = true; notice_echoes_restart = KNOWS_RESTART(LEADER) && KNOWS_RESTART(FOLLOWER)
			:: skip
			fi
		:: has_notice && IS_CURRENT_EPOCH && IS_IN_FIRST_TERM(FOLLOWER) && HAS_SYNCED -> confirm()
		:: !entry_lost -> choose_responses(votes, early_votes, true); entry_lost = COUNT(counted) >= 3
		:: IS_LEADING && confirmed ->
#ifdef BUG_READ_INDEX_IGNORES_NOTICE
			assert(leader_committed)
#else
			assert(leader_committed || has_notice)
#endif
		fi;
		counted = 0;
		assert(!(confirmed && entry_lost))
	}
	od
}
