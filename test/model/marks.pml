/*
 * Marks (internal/consensus/marks.go, history.go, internal/maintenance/marks.go).
 *
 * Replica 0 is in one data site, 1 in the other and 2 is the witness. A storage node holds a copy for each entry,
 * and is also a gateway, which may confirm an entry of a term for which it has no mark yet.
 * Elections and replication are single steps; restarts.pml has their detail. Once, any set of replicas returns with the
 * disks of a backup, which may be empty, while the rest are down or intact. At any time an operator may promote any replica.
 *
 * Checked: no false alarm, neither a halt nor a blocked election; a group that heard a mark serves only with its
 * entry; empty replicas never outvote a survivor; a node never deletes a copy that one of its marks has covered.
 */
#define ENTRIES 3
#define NONE 3
#define EPOCH 8

/* Entries are numbered from 1 as they are created. The number stands for (nonce, index), and a log is its last entry. */
byte index[ENTRIES + 1], term[ENTRIES + 1], entryCount;
/* The sets are bit masks. prefix is an entry and all before it. */
byte prefix[ENTRIES + 1], confirmed;
byte last[3], applied[3], backup[3], leader = NONE, committed, siteEntry, epoch;
byte mark, later, covered, kept;
bool isCold = true, isHalted, hasBackup, hasFailed, hasContinued;
byte r, q, e;
bool isHeard;

#define has(log, entry) ((prefix[log] >> (entry)) & 1)
#define isBehind(a, b) (term[a] < term[b] || term[a] == term[b] && index[a] < index[b])
#define isOlderEpoch(entry, log) (term[entry] / EPOCH < term[log] / EPOCH)
#ifdef BUG_NO_NONCE
#define admits(log, m) (m == 0 || isOlderEpoch(m, log) || !isBehind(log, m))
#else
#define admits(log, m) (m == 0 || isOlderEpoch(m, log) || has(log, m))
#endif
#define highest (later != 0 -> later : mark)
#ifdef BUG_LATER_NOT_COMPARED
#define admitsBoth(log) admits(log, mark)
#else
#define admitsBoth(log) (admits(log, mark) && admits(log, later))
#endif
#ifdef BUG_EMPTY_MAJORITY
#define mayCreate true
#else
#define mayCreate (last[r] != 0 || last[3 - r - q] == 0)
#endif
#ifdef BUG_NO_COLLECTION
#define passesMark true
#else
#define passesMark !(isHeard && isBehind(last[r], highest))
#endif

inline append(replica, newTerm) {
	entryCount++;
	index[entryCount] = index[last[replica]] + 1;
	term[entryCount] = newTerm;
	prefix[entryCount] = prefix[last[replica]] | 1 << entryCount;
	last[replica] = entryCount
}

inline chooseReplica(variable) { if :: variable = 0 :: variable = 1 :: variable = 2 fi }
inline clearVariables() { r = 0; q = 0; isHeard = false; e = 0 }

inline renewMark(log) {
#ifdef BUG_ONE_SITE_MARK
	e = log;
#else
	e = (has(log, siteEntry) -> siteEntry : 0);
#endif
	e = (later != 0 && isBehind(e, later) -> later : e);
	later = 0;
	if
	:: e != 0 && isBehind(mark, e) ->
#ifndef BUG_NO_KEEPING
		kept = (mark != 0 && isOlderEpoch(mark, e) -> (2 << entryCount) - 1 : kept);
#endif
		mark = e;
		covered = covered | prefix[e]
	:: else
	fi
}

active proctype cluster() {
	do
	/* r is elected with the vote of q. After a restart of all, the storage node has reported, or only another one without a mark. */
	:: atomic { entryCount < ENTRIES ->
		chooseReplica(r); chooseReplica(q);
		if :: isHeard = isCold :: skip fi;
		/* A log with every confirmed entry is behind no mark. */
		assert((confirmed & ~prefix[last[r]]) != 0 || term[last[r]] / EPOCH < epoch || !isBehind(last[r], highest));
		if
		:: r != q && !isBehind(last[r], last[q]) && term[last[r]] / EPOCH == epoch && mayCreate && passesMark ->
			assert(last[r] != 0 || last[3 - r - q] == 0);
			/* Only a history that already continued after the rollback can pass a mark without its entry. */
			assert(!isHeard || admitsBoth(last[r]) || hasContinued);
			hasContinued = hasFailed;
			e = (term[last[0]] > term[last[1]] -> term[last[0]] : term[last[1]]);
			e = (term[last[2]] > e -> term[last[2]] : e);
			append(r, e + 1);
			leader = r; isCold = false; committed = 0; siteEntry = 0
		:: else
		fi;
		clearVariables() }
	:: atomic { leader != NONE && !isHalted && entryCount < ENTRIES -> append(leader, term[last[leader]]) }
	/* q receives the leader's log, and may apply it. */
	:: atomic { leader != NONE ->
		chooseReplica(q);
		if
		:: q != leader && (applied[q] == 0 || has(last[leader], applied[q])) ->
			last[q] = last[leader]; committed = last[leader]; applied[leader] = committed;
			if :: applied[q] = committed :: skip fi;
			if
			:: last[0] == last[1] -> siteEntry = committed; confirmed = confirmed | prefix[committed]
			:: else
			fi
		:: else
		fi;
		clearVariables() }
	/* The node confirms a write. No history has been shown to have both that entry and its mark. */
	:: atomic { siteEntry != 0 && !isHalted && later == 0 && term[siteEntry] > term[mark] ->
#ifdef BUG_LATER_REPLACES_MARK
		mark = siteEntry;
#else
		if :: mark == 0 -> mark = siteEntry :: else -> later = siteEntry fi;
#endif
		covered = covered | prefix[siteEntry] }
	/* The storage node reports to replica r. A refusal is repeated on the leader's committed state. */
	:: atomic { leader != NONE && committed != 0 && !isHalted ->
		chooseReplica(r);
		if
		:: applied[r] != 0 && admitsBoth(applied[r]) && has(committed, applied[r]) -> renewMark(applied[r])
#ifdef BUG_NO_BARRIER
		:: !admitsBoth(applied[r]) ->
#else
		:: !admitsBoth(committed) ->
#endif
			assert(hasFailed && (confirmed & ~prefix[committed]) != 0);
			isHalted = true
		:: else
		fi;
		clearVariables() }
	/* The storage node deletes the copies that the shard does not know, after a check of its mark. */
	:: atomic { leader != NONE && siteEntry != 0 && !isHalted ->
		if
#ifndef BUG_NO_CHECK
		:: !admitsBoth(committed)
#endif
		:: else ->
			renewMark(committed);
			assert((covered & ~prefix[committed] & ~kept) == 0)
		fi;
		clearVariables() }
	:: atomic { !hasBackup && !hasFailed -> hasBackup = true; backup[0] = last[0]; backup[1] = last[1]; backup[2] = last[2] }
	/* All replicas restart. */
	:: atomic { leader != NONE -> leader = NONE; isCold = true; committed = 0; siteEntry = 0 }
	:: atomic { leader == NONE && hasBackup && !hasFailed && entryCount > 0 ->
		hasFailed = true;
		chooseReplica(q);
		if :: q = NONE :: skip fi;
		for (r : 0 .. 2) {
			if
			:: r != q -> last[r] = backup[r]; applied[r] = 0
			:: else
			fi;
			backup[r] = 0
		}
		clearVariables() }
	/* A forced recovery or a restore. The other replicas are set aside. */
	:: atomic { epoch == 0 && entryCount < ENTRIES ->
		chooseReplica(r);
		epoch = 1; isHalted = false;
		append(r, EPOCH);
		for (q : 0 .. 2) {
			last[q] = (q == r -> last[q] : 0); applied[q] = 0
		}
		confirmed = 0; leader = r; isCold = false; committed = 0; siteEntry = 0;
		clearVariables() }
	od
}
