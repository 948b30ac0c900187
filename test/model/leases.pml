/*
 * Site read leases (internal/consensus/lease.go).
 *
 * Three voters. EAST leads term 1 and offers leases to itself and WEST; WEST or WITNESS may win term 2.
 * Each leader makes one write. Messages are delayed or lost at will. A replica that takes no step while
 * time passes is paused, and one that never takes another is lost with its site. One replica may restart,
 * with or without its disk, and one holder's clock may lose a tick. A timer is the time that remains.
 *
 * Invariant: a replica with a lease has every write that any reader can have seen.
 * Each BUG_ macro removes one safeguard, and must violate it.
 */

#define EAST 0
#define WEST 1
#define WITNESS 2

#define DURATION 2
#ifdef BUG_NO_DRIFT_MARGIN
#define MARGIN 0
#else
#define MARGIN 1
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)
#define INCLUDES(set, subset) (((set) & (subset)) == (subset))

/* A log is a set of writes: 1 is that of term 1, and 2 that of term 2. */
byte log[3], probed_log[3], committed;
bool in_second_term[3];
byte lease[3], promise[3];
bool has_restarted, has_drifted;

/* The first leader. */
bool is_leading = true, has_written, acknowledged[3];
byte grant_deadline;

/* Messages in flight. An offer or an echo is the lease that its clock value still yields. */
byte offer, echo;
bool has_request;
byte request_age, grant, grant_log;
mtype = { NONE, CURRENT, OUTDATED };
mtype release = NONE;

/* The second leader. */
byte candidate, vote_promise, inherited;
bool has_vote, is_elected;

inline pass_time(slow) {
	if
	:: slow != EAST -> DECREMENT(lease[EAST])
	:: else
	fi;
	if
	:: slow != WEST -> DECREMENT(lease[WEST])
	:: else
	fi;
	DECREMENT(promise[EAST]); DECREMENT(promise[WEST]); DECREMENT(promise[WITNESS]);
	DECREMENT(offer); DECREMENT(echo);
	DECREMENT(grant_deadline); DECREMENT(inherited);
#ifndef BUG_TIMED_FROM_GRANT
	DECREMENT(grant);
#endif
	grant_log = (grant > 0 -> grant_log : 0);
	has_request = has_request && request_age + 1 < DURATION;
	request_age = (has_request -> request_age + 1 : 0)
}

inline void_requests() { has_request = false; request_age = 0; grant = 0; grant_log = 0 }

inline enter_second_term(node) {
	in_second_term[node] = true;
	is_leading = is_leading && node != EAST;
#ifndef BUG_LEASE_OUTLIVES_TERM
	lease[node] = 0
#endif
}

inline receive_offer(node) {
	offer > 0 && !in_second_term[node] ->
	promise[node] = DURATION + MARGIN;
	echo = MAX(echo, offer);
	if
	:: node == WEST -> has_request = true; request_age = 0
	:: else
	fi
}

inline receive_first_write(node) {
	has_written && !in_second_term[node] && log[node] == 0 ->
	log[node] = 1; acknowledged[node] = true
}

inline campaign(node) {
	candidate == 0 && !in_second_term[node] && INCLUDES(log[node], probed_log[node]) ->
	candidate = node; enter_second_term(node)
}

inline vote(node) {
	candidate != 0 && !in_second_term[node] && !has_vote && !is_elected && INCLUDES(log[candidate], log[node] | probed_log[node]) ->
	enter_second_term(node); has_vote = true;
#ifndef BUG_VOTE_OMITS_PROMISES
	vote_promise = promise[node]
#endif
}

inline follow_second_leader(node) {
	is_elected && node != candidate ->
	enter_second_term(node);
	if
	:: log[node] = log[candidate]
	:: skip /* A heartbeat. */
	fi
}

/* The probe and the fencing of acknowledgements are one step here; notice.pml models them. */
inline restart(node) {
	!has_restarted && (candidate == 0 || node != candidate) ->
	has_restarted = true;
	if
	:: log[node] = 0
	:: skip
	fi;
	probed_log[node] = (is_elected -> log[candidate] : log[EAST] | log[WEST] | log[WITNESS]);
	in_second_term[node] = candidate != 0;
	acknowledged[node] = false;
	is_leading = is_leading && node != EAST;
#ifndef BUG_LEASE_OUTLIVES_RESTART
	lease[node] = 0;
#endif
#ifndef BUG_GRANT_OUTLIVES_RESTART
	if
	:: node == WEST -> void_requests()
	:: else
	fi;
#endif
#ifdef BUG_RESTART_FORGETS_PROMISES
	promise[node] = 0
#else
	promise[node] = DURATION + MARGIN
#endif
}

/* Values that no later step reads would only multiply the states. */
inline clear_dead_state() {
	if
	:: !is_leading ->
		grant_deadline = 0; echo = 0; has_request = false; request_age = 0; release = NONE;
		acknowledged[WEST] = false; acknowledged[WITNESS] = false
	:: else
	fi;
	if
	:: has_vote || is_elected ->
		promise[EAST] = 0;
		promise[WEST] = (has_vote && candidate == WEST -> promise[WEST] : 0);
		promise[WITNESS] = (has_vote && candidate == WITNESS -> promise[WITNESS] : 0)
	:: else
	fi;
	if
	:: in_second_term[WEST] -> grant = 0; grant_log = 0
	:: else
	fi
}

#ifdef BUG_COMMIT_WITHOUT_HOLDER
#define MAY_COMMIT_FIRST true
#else
#define MAY_COMMIT_FIRST (grant_deadline == 0 || acknowledged[WEST])
#endif

#ifdef BUG_NEW_LEADER_IGNORES_LEASES
#define MAY_COMMIT_SECOND true
#else
#define MAY_COMMIT_SECOND (inherited == 0 || in_second_term[EAST] && in_second_term[WEST])
#endif

#ifdef BUG_GRANT_IGNORES_LOG
#define MAY_USE_GRANT true
#else
#define MAY_USE_GRANT INCLUDES(log[WEST], grant_log)
#endif

#define HAS_SECOND(node) (node != candidate && (log[node] & 2))

active proctype cluster() {
	do
	:: atomic {
		if
		:: pass_time(WITNESS)
		:: !has_drifted -> has_drifted = true; pass_time(EAST)
		:: !has_drifted -> has_drifted = true; pass_time(WEST)
#ifdef BUG_CLOCK_STOPS_IN_PAUSE
		:: lease[WEST] > 0 -> pass_time(WEST)
#endif

		/* Term 1. */
		:: is_leading -> offer = DURATION; promise[EAST] = DURATION + MARGIN
		:: receive_offer(WEST)
		:: receive_offer(WITNESS)
		:: is_leading && echo > 0 -> lease[EAST] = MAX(lease[EAST], echo); echo = 0
		:: is_leading && has_request && lease[EAST] > request_age ->
			grant = lease[EAST] - request_age; grant_log = log[EAST];
			grant_deadline = MAX(grant_deadline, lease[EAST] + MARGIN);
			has_request = false; request_age = 0;
			release = (release == CURRENT -> OUTDATED : release)
		:: grant > 0 && !in_second_term[WEST] && MAY_USE_GRANT -> lease[WEST] = MAX(lease[WEST], grant); grant = 0; grant_log = 0
		:: release == NONE && (lease[WEST] > 0 || grant > 0) ->
			lease[WEST] = 0; release = CURRENT;
#ifndef BUG_GRANT_OUTLIVES_RELEASE
			void_requests()
#endif
		:: is_leading && release == CURRENT -> grant_deadline = 0; release = NONE
#ifdef BUG_OUTDATED_RELEASE_COUNTS
		:: is_leading && release == OUTDATED -> grant_deadline = 0; release = NONE
#else
		:: release == OUTDATED -> release = NONE
#endif
		:: is_leading && !has_written -> has_written = true; log[EAST] = 1
		:: receive_first_write(WEST)
		:: receive_first_write(WITNESS)
		:: is_leading && (acknowledged[WEST] || acknowledged[WITNESS]) && MAY_COMMIT_FIRST -> committed = committed | 1

		/* Term 2. */
		:: campaign(WEST)
		:: campaign(WITNESS)
		:: vote(EAST)
		:: vote(WEST)
		:: vote(WITNESS)
		:: has_vote ->
			is_elected = true; log[candidate] = log[candidate] | 2;
			inherited = MAX(promise[candidate], vote_promise);
			has_vote = false; vote_promise = 0
		:: follow_second_leader(EAST)
		:: follow_second_leader(WEST)
		:: follow_second_leader(WITNESS)
		:: is_elected && (HAS_SECOND(EAST) || HAS_SECOND(WEST) || HAS_SECOND(WITNESS)) && MAY_COMMIT_SECOND ->
			committed = committed | log[candidate]

		:: restart(EAST)
		:: restart(WEST)
		:: restart(WITNESS)
		fi;
		clear_dead_state();
		assert(lease[EAST] == 0 || INCLUDES(log[EAST], committed));
		assert(lease[WEST] == 0 || INCLUDES(log[WEST], committed))
	}
	od
}
