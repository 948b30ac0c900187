/*
 * The replacement of a voter (internal/consensus/joint.go), with the probe of recovery.go and the deletion in internal/cluster/replicas.go.
 *
 * LEADER and 1 are in one data site, OUTGOING, NEIGHBOR and INCOMING in the other, and 5 is the witness. The leader's log has three entries:
 * ENTER begins the joint configuration, LEAVE ends it, and LAST follows. Each stands for the writes before it too. A replica uses a
 * membership only once it has applied it, which may take any time. One replica may restart with an empty disk, and probe its peers one by one.
 * Terms and responses in flight are in restarts.pml.
 *
 * Invariants:
 *   - No replica that lacks a committed entry can win an election.
 *   - While no disk is lost, each data site has every confirmed entry, and its replicas and the witness are a quorum.
 * Each BUG_ macro removes one safeguard, and must violate one.
 */

#define LEADER 0
#define OUTGOING 2
#define NEIGHBOR 3
#define INCOMING 4
#define NONE 6

#define ENTER 1
#define LEAVE 2
#define LAST 3
/* A membership has the index of its entry. */
#define OLD 0
#define JOINT ENTER
#define NEW LEAVE

#define BIT(node) (1 << (node))
#define FIRST_SITE 3
#define SECOND_SITE 28
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define VOTERS(membership) ((membership) == OLD -> 63 - BIT(INCOMING) : ((membership) == NEW -> 63 - BIT(OUTGOING) : 63))
#define IS_MAJORITY(set, membership) (COUNT((set) & VOTERS(membership)) >= 3)

#if defined(BUG_SIX_PLAIN_VOTERS)
#define IS_JOINT_QUORUM(set) (COUNT(set) >= 4)
#elif defined(BUG_DIRECT_REPLACEMENT)
#define IS_JOINT_QUORUM(set) IS_MAJORITY(set, NEW)
#else
#define IS_JOINT_QUORUM(set) (IS_MAJORITY(set, OLD) && IS_MAJORITY(set, NEW))
#endif
#define IS_QUORUM(set, membership) ((membership) == JOINT -> IS_JOINT_QUORUM(set) : IS_MAJORITY(set, membership))

/* The bounds of the last change that a replica knows to be committed. The append of LEAVE carries the commit of ENTER. */
#define OLDEST_MEMBERSHIP(node) (node == informed_node -> NEW : (last_index[node] >= LEAVE -> JOINT : OLD))
#define NEWEST_MEMBERSHIP(node) MIN(MIN(last_index[node], commit_index), NEW)

byte last_index[6], commit_index, confirmed_index, leader_membership;
/* running is the set of replicas that are neither deleted nor probing. informed_node has told OUTGOING that it has applied LEAVE. */
byte running = 63, informed_node = NONE;
byte wiped_node = NONE, probed, probe_index, probe_membership;
/* These are 0 between steps. */
byte node, other, membership, set;

inline select_node() {
	if :: node = 0 :: node = 1 :: node = 2 :: node = 3 :: node = 4 :: node = 5 fi
}

inline collect_holders(index) {
	set = 0;
	for (other : 0 .. 5) { set = set | (last_index[other] >= index -> BIT(other) : 0) }
}

inline answer_probe() {
	if :: membership = OLD :: membership = JOINT :: membership = NEW fi;
#ifndef BUG_PROBE_REPORTS_APPLIED_MEMBERSHIP
	membership = MAX(membership, OLDEST_MEMBERSHIP(node));
#endif
	membership = MIN(membership, NEWEST_MEMBERSHIP(node));
	probed = probed | BIT(node); probe_index = MAX(probe_index, last_index[node]); probe_membership = MAX(probe_membership, membership)
}

#define SILENT_PEER_COUNT COUNT(VOTERS(probe_membership) & ~BIT(wiped_node) & ~probed)
#define PEER_COUNT COUNT(VOTERS(probe_membership) & ~BIT(wiped_node))
#ifdef BUG_PROBE_COVERS_ONLY_FOUR_OF_SIX
#define MAJORITY_PEER_COUNT ((PEER_COUNT + 1) / 2)
#else
#define MAJORITY_PEER_COUNT ((PEER_COUNT + (probe_membership != JOINT)) / 2)
#endif

#if defined(BUG_DELETION_IGNORES_ENTRIES)
#define PERMITS_DELETION(node) (last_index[node] >= LEAVE)
#elif defined(BUG_DELETION_IGNORES_MEMBERSHIP)
#define PERMITS_DELETION(node) (last_index[node] >= last_index[OUTGOING])
#else
#define PERMITS_DELETION(node) (last_index[node] >= LEAVE && last_index[node] >= last_index[OUTGOING])
#endif

inline check_elections() {
	for (node : 0 .. 5) {
		set = 0;
		for (other : 0 .. 5) {
			set = set | (last_index[node] >= MAX(last_index[other], (other == wiped_node -> probe_index : 0)) -> BIT(other) : 0)
		}
		set = set & running;
		for (membership : OLD .. NEW) {
			assert(last_index[node] >= commit_index || membership < OLDEST_MEMBERSHIP(node) || membership > NEWEST_MEMBERSHIP(node) ||
				(set & BIT(node) & VOTERS(membership)) == 0 || !IS_QUORUM(set, membership))
		}
	}
}

inline check_site_loss(site) {
	collect_holders(confirmed_index);
	assert(wiped_node != NONE || (set & running & (FIRST_SITE | SECOND_SITE) & ~site) != 0);
	set = running & ~site;
	for (membership : OLD .. NEW) { assert(wiped_node != NONE || informed_node != NONE && membership < NEW || IS_QUORUM(set, membership)) }
}

active proctype cluster() {
	do
	:: atomic {
		select_node();
		if
		:: node == LEADER && last_index[LEADER] < (leader_membership == OLD -> ENTER : LAST) -> last_index[LEADER]++
		:: node == LEADER && leader_membership < MIN(commit_index, NEW) -> leader_membership++
		:: node == LEADER -> d_step {
			collect_holders(commit_index + 1);
			commit_index = commit_index + IS_QUORUM(set, leader_membership);
			collect_holders(confirmed_index + 1);
			set = set & VOTERS(leader_membership);
			confirmed_index = confirmed_index + (confirmed_index < commit_index && (set & SECOND_SITE) != 0)
		}
		:: (running & BIT(node)) != 0 && last_index[node] < last_index[LEADER] -> last_index[node]++
		:: (node == 1 || node == OUTGOING || node == INCOMING) && (running & BIT(node)) != 0 && wiped_node == NONE ->
			wiped_node = node; last_index[node] = 0; running = running & ~BIT(node)
		:: wiped_node != NONE && (running & BIT(wiped_node)) == 0 && (running & ~probed & BIT(node)) != 0 -> answer_probe()
		:: node == wiped_node && probed != 0 && SILENT_PEER_COUNT < MAJORITY_PEER_COUNT ->
			running = running | BIT(node); probed = 0; probe_membership = OLD
		:: (node == NEIGHBOR || node == INCOMING) && wiped_node != OUTGOING && leader_membership == NEW && PERMITS_DELETION(node) ->
			running = running & ~BIT(OUTGOING); last_index[OUTGOING] = 0;
			informed_node = (last_index[node] >= LEAVE -> node : NONE)
		:: else
		fi;
		d_step {
			informed_node = (informed_node == wiped_node -> NONE : informed_node);
			check_elections();
			check_site_loss(FIRST_SITE);
			check_site_loss(SECOND_SITE);
			node = 0; other = 0; membership = 0; set = 0
		}
	}
	od
}
