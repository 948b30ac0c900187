/*
 * The shutdown record of a graceful stop (internal/consensus/shutdown_record.go), which extends the restart rule of restarts.pml.
 *
 * Five voters: 0 and 1 in one data site, 2 and 3 in the other, and SUBJECT. The leader of term 1 has sent one entry, which any replica
 * may sync at any later time. A replica without it may instead vote in term 2 for a candidate without it. SUBJECT stops or crashes
 * twice, and its disk loses everything each time. Its shutdown record names either pair, and may be lost, delayed or repeated.
 * A data site's replica is the same case: its pair is its site's other voter and the witness. A recipient may forget the shutdown record.
 * Responses in flight and the restart of a probed peer are in restarts.pml.
 *
 * Invariant: no later leader lacks a committed entry. Each BUG_ macro removes one safeguard, and must violate it.
 */

#define SUBJECT 4
#define INCARNATIONS 3
#define FIRST_PAIR 3
#define SECOND_PAIR 12

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
#define IS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) >= 3)

#if defined(BUG_EITHER_SITE_SUFFICES)
#define ADDRESS(pair) (FIRST_PAIR | SECOND_PAIR)
#define IS_RETURNED(sender) (CONTAINS(returned_by[sender], FIRST_PAIR) || CONTAINS(returned_by[sender], SECOND_PAIR))
#elif defined(BUG_ONE_RECIPIENT_SUFFICES)
#define ADDRESS(pair) pair
#define IS_RETURNED(sender) (returned_by[sender] != 0)
#else
#define ADDRESS(pair) pair
#define IS_RETURNED(sender) (recipients[sender] != 0 && CONTAINS(returned_by[sender], recipients[sender]))
#endif

/* Sets of replicas. Acknowledgements and votes stay counted after their sender has forgotten them only if they were a majority. */
byte has_entry = 1, in_second_term, acknowledgements, votes, probed;
bool is_isolated, probe_found_entry, committed, entry_lost;
/* Incarnations of SUBJECT are numbered from 1, and these arrays describe their shutdown records. */
byte incarnation = 1, recipients[INCARNATIONS], undelivered[INCARNATIONS], returned_by[INCARNATIONS];
bool shutdown_record_has_entry[INCARNATIONS], shutdown_record_in_second_term[INCARNATIONS];
/* Incarnations for each peer: the latest that it knows, the sender of the shutdown record that it holds, and that one's successor. */
byte known[4], held[4], successor[4];
byte i;

inline receive_shutdown_record(node, sender) {
	HAS(undelivered[sender], node) ->
	if :: undelivered[sender] = undelivered[sender] & ~BIT(node) :: skip fi;
	if
#ifndef BUG_LATE_SHUTDOWN_RECORD_IS_KEPT
	:: known[node] > sender
#endif
	:: else -> held[node] = sender; known[node] = sender; successor[node] = 0
	fi
}

inline answer_probe(node) {
	known[node] = incarnation;
	successor[node] = (held[node] != 0 && successor[node] == 0 -> incarnation : successor[node]);
#ifndef BUG_SHUTDOWN_RECORD_SERVES_TWICE
	held[node] = (successor[node] == incarnation -> held[node] : 0);
#endif
	if
	:: held[node] != 0 -> returned_by[held[node]] = returned_by[held[node]] | BIT(node)
	:: else -> successor[node] = 0
	fi;
	probed = probed | BIT(node);
	probe_found_entry = probe_found_entry || HAS(has_entry, node);
	in_second_term = in_second_term | (HAS(in_second_term, node) -> BIT(SUBJECT) : 0)
}

inline clear_probe() {
	probed = 0;
	for (i : 1 .. INCARNATIONS - 1) { returned_by[i] = 0 }
	i = 0
}

inline use_shutdown_record(sender) {
	IS_RETURNED(sender) ->
#ifndef BUG_SHUTDOWN_RECORD_OMITS_LOG
	probe_found_entry = probe_found_entry || shutdown_record_has_entry[sender];
#endif
#ifndef BUG_SHUTDOWN_RECORD_OMITS_TERM
	in_second_term = in_second_term | (shutdown_record_in_second_term[sender] -> BIT(SUBJECT) : 0);
#endif
	is_isolated = false;
	clear_probe()
}

inline send_shutdown_record(pair) {
#ifdef BUG_RECOVERING_REPLICA_SENDS_SHUTDOWN_RECORD
	!is_isolated ->
#else
	!is_isolated && (HAS(has_entry, SUBJECT) || !probe_found_entry) ->
#endif
	recipients[incarnation] = ADDRESS(pair); undelivered[incarnation] = ADDRESS(pair);
	shutdown_record_has_entry[incarnation] = HAS(has_entry, SUBJECT);
	shutdown_record_in_second_term[incarnation] = HAS(in_second_term, SUBJECT)
}

inline participate(node) {
	if
	:: !HAS(in_second_term, node) -> has_entry = has_entry | BIT(node); acknowledgements = acknowledgements | BIT(node)
	:: !HAS(has_entry, node) && !(node == SUBJECT && probe_found_entry) -> in_second_term = in_second_term | BIT(node); votes = votes | BIT(node)
	fi
}

inline run_peer(node) {
	if
	:: participate(node)
	:: is_isolated -> answer_probe(node)
	:: receive_shutdown_record(node, 1)
	:: receive_shutdown_record(node, 2)
	fi
}

active proctype cluster() {
	do
	:: atomic {
		if
		:: run_peer(0)
		:: run_peer(1)
		:: run_peer(2)
		:: run_peer(3)
		:: !is_isolated -> participate(SUBJECT)
		:: incarnation < INCARNATIONS ->
			if :: send_shutdown_record(FIRST_PAIR) :: send_shutdown_record(SECOND_PAIR) :: skip fi;
			incarnation++; is_isolated = true; probe_found_entry = false;
			has_entry = has_entry & ~BIT(SUBJECT); in_second_term = in_second_term & ~BIT(SUBJECT);
			acknowledgements = acknowledgements & ~BIT(SUBJECT); votes = votes & ~BIT(SUBJECT);
			clear_probe()
		:: IS_MAJORITY(probed) -> is_isolated = false; clear_probe()
		:: use_shutdown_record(1)
		:: use_shutdown_record(2)
		fi;
		committed = committed || IS_MAJORITY(acknowledgements);
		entry_lost = entry_lost || IS_MAJORITY(votes);
		assert(!(committed && entry_lost))
	}
	od
}
