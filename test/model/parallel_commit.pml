/*
 * Parallel commit of one write, version 1, to a key that holds version 0.
 *
 * The shard is one atomic state, as Raft makes it, and an inline whose name starts with apply_ is a log entry.
 * Every process can pause between any two steps, for ever if it crashes, and every request can be late or lost.
 * Each site has three possible copies: on the named node, on a hedge node, and a resolver's replacement.
 * A named node can restart, with or without its disk, and either site can be lost. The gateway is in site NEAR.
 * The client may resend its request, as a second attempt that is not staged.
 *
 * A named copy is attested once the other one is durable: the far one by its put, which follows the near one's
 * acknowledgement, and the near one by a further request. The near node knows that only until it restarts,
 * and the far one has it in the copy's label.
 *
 * Each BUG_ macro breaks one rule. model_test.go checks that the verifier then finds a violation.
 */

#define NEAR 0
#define FAR 1
#define NAMED 0
#define HEDGE 1
#define REPLACEMENT 2
#define COPY(site, kind) ((site) * 3 + (kind))
#define IS_STORED(copy) ((stored >> (copy)) & 1)
#define HAS_LINKED_COPY(site) IS_STORED(COPY(site, record[site]))

mtype = { UNDECIDED, STAGED, ABORTED, FINALIZED, UNVERIFIED, UNKNOWN, DURABLE, ATTESTED, UNATTESTED, REFUSED, MISSING, NAMED_ACK, OTHER_ACK };

/* The shard. record has the kind of each site's copy. */
mtype state = UNDECIDED;
byte record[2], current_version;
bool is_ticket_closed, is_successor_queued;

/* The stores. stored has one bit for each copy. */
byte stored;
bool is_restarted[2], is_refused[2], is_provisional[2], has_attested_label[2], is_site_lost[2];

/* The staged record and the near copy are in flight from the start. A delivery sets its acknowledgement. */
mtype acknowledgement[2], attestation;

/* The history. minimum_version is the newest version that has been confirmed or read. */
bool is_confirmed, is_rejected, is_disk_lost, is_retry_applied;
/* lost_copy_count counts the faults that have destroyed a copy. */
byte lost_copy_count;
byte minimum_version;

/*
 * The process ID of the next resolver. With SHORT_SEARCH, a second resolver starts only in a history
 * without a retry, a successor and a restart, and none of those begins after it.
 */
byte next_resolver = 2;
#ifdef SHORT_SEARCH
#define ALLOWS_EVERY_EVENT (next_resolver < 4)
#define IS_PLAIN_HISTORY (!is_retry_applied && !is_successor_queued && current_version < 2 && !is_restarted[0] && !is_restarted[1])
#else
#define ALLOWS_EVERY_EVENT true
#define IS_PLAIN_HISTORY true
#endif

#define IS_EXECUTED (state == FINALIZED || state == UNVERIFIED)
#define LOSS_COUNT (is_disk_lost + is_site_lost[0] + is_site_lost[1])

inline raise_minimum(version) {
  if
  :: minimum_version < version -> minimum_version = version
  :: else
  fi
}

inline advance_queue() {
  if
  :: is_successor_queued -> is_successor_queued = false; current_version = 2
  :: else
  fi
}

inline apply_abort() {
  if
  :: state == STAGED || state == UNDECIDED && !is_ticket_closed -> state = ABORTED; advance_queue()
  :: else
  fi
}

inline apply_finalize(decision) {
  if
  :: state == STAGED -> state = decision; current_version = 1; advance_queue()
  :: state == UNVERIFIED -> state = decision
  :: else
  fi
}

inline confirm_write() { is_confirmed = true; raise_minimum(1) }

inline store_copy(site, kind) { stored = stored | (1 << COPY(site, kind)) }

inline deliver_put(site, provisional) {
  store_copy(site, NAMED);
  is_provisional[site] = provisional && !is_restarted[site];
  has_attested_label[site] = !provisional;
  if
#if defined(BUG_ACKNOWLEDGE_AFTER_REFUSAL)
  :: !is_restarted[site] -> acknowledgement[site] = NAMED_ACK
#elif defined(BUG_COUNT_ANY_INCARNATION)
  :: !is_refused[site] -> acknowledgement[site] = NAMED_ACK
#else
  :: !is_restarted[site] && !is_refused[site] -> acknowledgement[site] = NAMED_ACK
#endif
  :: else -> acknowledgement[site] = OTHER_ACK
  fi
}

inline deliver_attestation() {
  if
#ifdef BUG_ATTEST_AFTER_REFUSAL
  :: !is_restarted[NEAR] -> is_provisional[NEAR] = false; attestation = NAMED_ACK
#else
  :: !is_restarted[NEAR] && !is_refused[NEAR] -> is_provisional[NEAR] = false; attestation = NAMED_ACK
#endif
  :: else -> attestation = OTHER_ACK
  fi
}

inline restart_node(site) { is_restarted[site] = true; is_refused[site] = false; is_provisional[site] = false }

inline lose_copies(site, mask) {
  lost_copy_count = lost_copy_count + (((stored >> COPY(site, NAMED)) & (mask)) != 0);
  stored = stored & ~((mask) << COPY(site, NAMED))
}

inline lose_site(site) { is_site_lost[site] = true; is_refused[site] = false; is_provisional[site] = false; lose_copies(site, 7) }

#ifdef BUG_COLLECT_STAGED_COPIES
#define IS_REFERENCED(site, kind) (IS_EXECUTED && record[site] == kind)
#else
#define IS_REFERENCED(site, kind) ((IS_EXECUTED || state == STAGED) && record[site] == kind)
#endif

/* The events of one site: a fault, or the collection of an orphan. */
#define SITE_EVENTS(site) \
  :: d_step { ALLOWS_EVERY_EVENT && !is_restarted[site] && !is_site_lost[site] -> restart_node(site) } \
  :: d_step { ALLOWS_EVERY_EVENT && !is_disk_lost && !is_site_lost[site] -> restart_node(site); is_disk_lost = true; lose_copies(site, 1) } \
  :: d_step { !is_site_lost[0] && !is_site_lost[1] -> lose_site(site) } \
  :: d_step { is_ticket_closed && !IS_REFERENCED(site, NAMED) -> stored = stored & ~(1 << COPY(site, NAMED)) }

active proctype environment() {
  do
  SITE_EVENTS(0)
  SITE_EVENTS(1)
  :: d_step { acknowledgement[NEAR] == 0 && !is_site_lost[NEAR] -> deliver_put(NEAR, true) }
#ifdef BUG_SEND_BOTH_COPIES_AT_ONCE
  :: d_step { acknowledgement[FAR] == 0 && !is_site_lost[FAR] -> deliver_put(FAR, false) }
#else
  :: d_step { acknowledgement[FAR] == 0 && !is_site_lost[FAR] && acknowledgement[NEAR] != 0 -> deliver_put(FAR, false) }
#endif
  /* The near node is slow or has failed, so the far copy is sent without attestation, and is no use to the staged record. */
  :: d_step { acknowledgement[FAR] == 0 && !is_site_lost[FAR] ->
#ifdef BUG_ATTEST_A_HEDGED_COPY
       deliver_put(FAR, false);
#else
       deliver_put(FAR, true);
#endif
#ifndef BUG_CONFIRM_PROVISIONAL_COPY
       acknowledgement[FAR] = OTHER_ACK
#endif
     }
#ifdef BUG_ATTEST_BEFORE_FAR_COPY
  :: d_step { attestation == 0 && acknowledgement[NEAR] != 0 && !is_site_lost[NEAR] -> deliver_attestation() }
#else
  :: d_step { attestation == 0 && acknowledgement[NEAR] != 0 && acknowledgement[FAR] != 0 && !is_site_lost[NEAR] ->
       deliver_attestation()
     }
#endif
  /* The staged record, which can be delivered repeatedly. It meets the fence of a retry that has overtaken it. */
  :: d_step { state == UNDECIDED && !is_ticket_closed ->
#ifdef BUG_STAGE_AFTER_RETRY
       state = STAGED
#else
       state = (is_retry_applied -> ABORTED : STAGED)
#endif
     }
  /* The retry has its own copies in both sites. It waits behind the staged record, and is answered by an executed one. */
#ifdef BUG_RETRY_OVERTAKES_STAGED
  :: d_step { ALLOWS_EVERY_EVENT && !is_retry_applied && !IS_EXECUTED ->
#else
  :: d_step { ALLOWS_EVERY_EVENT && !is_retry_applied && !IS_EXECUTED && state != STAGED ->
#endif
       is_retry_applied = true; current_version = 1; raise_minimum(1)
     }
  /* The writer closes its ticket, or is expired. */
  :: is_ticket_closed = true
  /* Version 2 starts after version 1 is confirmed, and is confirmed once it has executed. */
  :: d_step { ALLOWS_EVERY_EVENT && is_confirmed && current_version != 2 ->
       if
#ifndef BUG_ORDER_BY_FINALIZATION
       :: state == STAGED -> is_successor_queued = true
#else
       :: false
#endif
       :: else -> current_version = 2
       fi;
       raise_minimum(current_version)
     }
  /* A queued successor that is itself staged is confirmed before it executes. */
  :: d_step { is_successor_queued -> raise_minimum(2) }
  /* A replica that has seen the writer's finalization, which follows its confirmation, reads the staged record. */
#if defined(BUG_READ_IGNORES_SUCCESSOR)
  :: d_step { state == STAGED && is_confirmed ->
#elif defined(BUG_READ_TRUSTS_RESOLVER)
  :: d_step { state == STAGED && HAS_LINKED_COPY(0) && HAS_LINKED_COPY(1) && !is_successor_queued ->
#else
  :: d_step { state == STAGED && is_confirmed && !is_successor_queued ->
#endif
       assert(minimum_version <= 1);
       raise_minimum(1)
     }
  /* Any other read waits while the record is staged. */
#if defined(BUG_READ_SKIPS_STAGED)
  :: d_step { true ->
#elif defined(BUG_READ_RETURNS_STAGED)
  :: d_step { state == STAGED -> raise_minimum(1) }
  :: d_step { state != STAGED ->
#else
  :: d_step { state != STAGED ->
#endif
       assert(current_version >= minimum_version || LOSS_COUNT > 1);
       raise_minimum(current_version)
     }
  :: d_step {
       /* A confirmed write is never aborted, and a rejected one never applied. */
       assert(!is_confirmed || state == STAGED || IS_EXECUTED || LOSS_COUNT > 1);
       assert(!is_rejected || !IS_EXECUTED);
       /* The request is applied once. */
       assert(!is_retry_applied || !IS_EXECUTED);
       /*
        * A confirmed or readable version has a copy in each site, apart from those that faults have destroyed.
        * So version 0, whose copies go when version 1 executes, is never traded for a version in one site.
        */
       assert(!is_confirmed && !IS_EXECUTED || HAS_LINKED_COPY(0) + HAS_LINKED_COPY(1) + lost_copy_count >= 2)
     }
  od
}

active proctype gateway() {
  /* One bit for each site. */
  byte hedged_sites;
  if
  :: state == STAGED || IS_EXECUTED;
#ifdef BUG_CONFIRM_BEFORE_ATTESTATION
     d_step { acknowledgement[0] == NAMED_ACK && acknowledgement[1] == NAMED_ACK -> confirm_write() }
#else
     d_step { acknowledgement[0] == NAMED_ACK && acknowledgement[1] == NAMED_ACK && attestation == NAMED_ACK -> confirm_write() }
#endif
     d_step { apply_finalize(FINALIZED) }
  /* At any time the gateway can give up the staged record, hedge in one site, and commit unstaged. */
  :: atomic {
       if
       :: acknowledgement[0] != 0 && acknowledgement[1] != 0
       :: acknowledgement[0] != 0 && !is_site_lost[1] -> store_copy(1, HEDGE); hedged_sites = 2
       :: acknowledgement[1] != 0 && !is_site_lost[0] -> store_copy(0, HEDGE); hedged_sites = 1
       fi
     }
#ifdef BUG_CONFIRM_HEDGED_COPY
     d_step { state == STAGED -> confirm_write() }
#endif
     /* The abort is a separate request, and can be lost. */
     atomic { if :: apply_abort() :: skip fi }
     atomic { !is_ticket_closed ->
#ifndef BUG_REJECT_WITHOUT_ABORT
       apply_abort();
#endif
       if
       :: state == FINALIZED -> confirm_write()
       :: state == UNVERIFIED || is_retry_applied
       /* The bucket is fenced. */
       :: !IS_EXECUTED -> is_rejected = true
       :: !IS_EXECUTED && !is_retry_applied ->
          record[0] = hedged_sites & 1; record[1] = hedged_sites >> 1; state = FINALIZED; current_version = 1; confirm_write()
       fi;
       hedged_sites = 0
     }
  fi
}

inline probe_copy(site) {
  if
  /* The node is paused, cut off or lost. */
  :: presence[site] = UNKNOWN; is_timely = is_timely && is_site_lost[site]
  :: !is_site_lost[site] ->
     if
     :: IS_STORED(COPY(site, probed[site])) ->
        if
#ifdef BUG_ATTESTED_AFTER_RESTART
        :: probed[site] != NAMED -> presence[site] = DURABLE
#else
        :: probed[site] != NAMED || is_restarted[site] ->
           presence[site] = (probed[site] == NAMED && has_attested_label[site] -> ATTESTED : DURABLE)
#endif
        :: else ->
           if
           :: is_provisional[site] || is_refused[site] -> presence[site] = UNATTESTED; is_refused[site] = true
           :: else -> presence[site] = ATTESTED
           fi
        fi
#ifdef BUG_REFUSE_AFTER_RESTART
     :: !IS_STORED(COPY(site, probed[site])) && probed[site] == NAMED ->
#else
     :: !IS_STORED(COPY(site, probed[site])) && probed[site] == NAMED && !is_restarted[site] ->
#endif
        presence[site] = REFUSED; is_refused[site] = true
     :: else -> presence[site] = MISSING
     fi
  fi
}

#define HAS_ANY(value) (presence[0] == value || presence[1] == value)
#define HOLDS(site) (presence[site] == DURABLE || presence[site] == ATTESTED || presence[site] == UNATTESTED)
#define HOLDER_COUNT (HOLDS(0) + HOLDS(1))
#define IS_UNCONFIRMED (!was_finalized && (HAS_ANY(REFUSED) || HAS_ANY(UNATTESTED)))

/* After a site loss, a surviving node that answers and has not restarted suffices for a decision. */
inline check_availability() {
  assert(was_finalized || state != STAGED || !is_timely || is_restarted[0] || is_restarted[1] || HAS_ANY(MISSING) ||
    probed[0] != NAMED || probed[1] != NAMED)
}

inline clear_view() { probed[0] = 0; probed[1] = 0; presence[0] = 0; presence[1] = 0; missing = 0; is_attested = false; was_finalized = false; is_timely = false }

/* Two replicas resolve concurrently. Each acts on a view that can be stale. */
active [2] proctype resolver() {
  byte probed[2], missing;
  mtype presence[2];
  bool was_finalized, is_attested, is_timely = true;
  /* The resolvers are symmetric, so they start in a fixed order. */
  d_step { (state == STAGED || state == UNVERIFIED) && _pid == next_resolver && (_pid == 2 || IS_PLAIN_HISTORY) ->
    next_resolver++; was_finalized = state == UNVERIFIED; probed[0] = record[0]; probed[1] = record[1]
  }
  atomic { probe_copy(0) }
  atomic { probe_copy(1) }
  atomic {
    if
#ifdef BUG_ABORT_IF_UNREACHABLE
    :: !was_finalized && HAS_ANY(UNKNOWN) -> apply_abort()
#endif
#ifdef BUG_REQUIRE_BOTH_SITES
    :: HAS_ANY(UNKNOWN) && HOLDER_COUNT == 1 -> check_availability()
#endif
    :: HOLDER_COUNT < 2 && IS_UNCONFIRMED || !was_finalized && HOLDER_COUNT == 0 && !HAS_ANY(UNKNOWN) ->
       if
#ifdef BUG_ABORT_AFTER_REPLACEMENT
       :: apply_abort()
#else
       /* A copy that another resolver has replaced may have been collected, so its absence proves nothing. */
       :: record[0] == probed[0] && record[1] == probed[1] -> apply_abort()
       :: else
#endif
       fi
    :: HOLDER_COUNT == 2 -> apply_finalize(FINALIZED)
    /* Without a copy the repair ends. */
    :: was_finalized && HOLDER_COUNT == 0 && !HAS_ANY(UNKNOWN)
    :: HOLDER_COUNT == 0 && HAS_ANY(UNKNOWN) && !IS_UNCONFIRMED -> check_availability()
    :: else ->
       missing = HOLDS(0); is_attested = HAS_ANY(ATTESTED);
       if
       :: is_attested
       :: else -> check_availability()
       fi;
       presence[0] = 0; presence[1] = 0; is_timely = false; goto replace
    fi;
    clear_view();
    goto done
  }
replace:
  if
#ifdef BUG_FINALIZE_WITHOUT_REPLACEMENT
  :: d_step { apply_finalize(FINALIZED) }
#endif
  :: d_step { !is_site_lost[missing] && IS_STORED(COPY(1 - missing, probed[1 - missing])) -> store_copy(missing, REPLACEMENT) }
     d_step { (state == STAGED || IS_EXECUTED) && record[missing] == probed[missing] -> record[missing] = REPLACEMENT }
     d_step { apply_finalize(FINALIZED); clear_view() }
#ifdef BUG_FINALIZE_WITHOUT_ATTESTATION
  :: d_step { !was_finalized -> apply_finalize(UNVERIFIED); clear_view() }
#endif
  /* No replacement can be made. */
  :: d_step { !was_finalized && is_attested -> apply_finalize(UNVERIFIED); clear_view() }
  fi;
done:
  false
}
