# N52: a large cluster map kept every node from starting

**Found by** a model tester of the clients.

**Symptom.** An ordinary user's lifecycle rules pushed the map past 64 MiB. After a restart no gateway started, so nobody could delete them.

**Cause.** The whole map was one RPC message, and the rules were bounded only in number for each bucket.

**Fix.** A delta above 8 MiB is read in pages, followed by the changes since the first page. So a map of any size loads, whether rules, grants or buckets made it large.
From format 3 on, rules are bounded in bytes for each owner and for the cluster; a change that does not enlarge a bucket's rules is always accepted.
The retained changes are bounded in bytes too, and stored outcomes no longer repeat the rules.

**Cost.** None for a map below 8 MiB.

**Test.** `TestMapLargerThanAMessageIsReadInPages`.
