# Object Lock, expiry and read-only keys

## Problem

`rclone purge` with an ordinary key deleted a versioned bucket with all its versions. For a lab, that is a likelier loss than a disk's.
The options below that were not chosen are reasoned, not built.

## Where the lock is

In the version's row, checked by `checkRemoval`. A check in the gateway would race with the lock, and one against the cluster map fails on a stale or restored map.
The default retention travels in the bucket reference, so the existing generation fence makes it exact, and jobs' outputs get it with no code of their own.

Three routes remove a version: a deletion by ID, the replacement of the null version, and the emptying of a deleted bucket.

- **The null version.** A staged write has been confirmed before it executes, so it cannot be refused. It gets a version ID instead of replacing a locked null version. Raising the fence
  with each lock was the alternative; it misses writes that a job's barrier holds, and a map that a restore has taken back.
- **A version that predates versioning** has no ordinal, and a write under a stale reference would take the unversioned path. Locking it marks the bucket as versioned in the shard.
- **A staged record is readable before it executes,** so its lock is derived when it is staged.
- **Cost:** a restored shard that has a locked version of a since deleted bucket keeps it for good, like that bucket's noncurrent versions.

## When a retention ends

| Option | Why not |
| --- | --- |
| The proposer's clock | One gateway whose clock is ahead unlocks everything |
| The shard's recorded clock | It is the upper median, which is the unsafe side here, and up to 70 s old, so a deletion just after the date would fail |
| **The request brings the lower median of the replicas' clocks** | Chosen. A request without it finds every retention in force, so new code fails safely |

The gateway asks the replicas only for a retention that has ended by its own clock. A deletion by ID in a bucket with Object Lock costs one more lookup.

A default retention also has a start, which a clock that is behind would advance. The shard's clock bounds it, except in a gap. The first idea was the lifecycle rules' test
of the date against the gaps. But a restore adds a gap that covers all earlier dates, and would have restarted every ten-year compliance retention. So gaps have log indexes, and a
retention counts only from the gap in which it was written. When the 17th gap merges the two oldest, the oldest no longer extends a retention.

## Restores

A restore continues from the newest running replica, and so loses no lock that a node knows. The exception is a rollback with `--accept-data-loss`.
Copying the locks into the restored shard was the alternative to refusing it. That leaves a window without them, is lost if the gateway dies, and cannot keep a locked version that the backup lacks.
The price of the refusal: a cluster that keeps writing under a default retention cannot be rolled back while its shards are healthy. The check scans the buckets that have Object Lock; its time at scale was not measured.

The first version checked and then installed, so a lock that was confirmed in between was lost (N590). The test sets a hold at each step of the check in turn, and lost it in the last pass.

| Option | Result |
| --- | --- |
| Suspend the replicas, and refuse if a log has grown since the check | Not built. Clock records and writes to other buckets would refuse most rollbacks. The suspension also ends after 15 s, and a node that crashes after its installation supersedes the others whenever it returns |
| A fence with a timeout | Not built, for that second reason |
| **A fence in each shard's log, without a timeout** | Chosen. It refuses every mutation that can add a lock or confirm a default retention, and succeeds once the held and staged ones have executed. The deciding scan follows it |

The restored state has no fence, and a refusal removes its own. The cost: a third scan, and after a gateway's death in between, 503 for those mutations until the operator repeats or ends the rollback.

## Expiry

`Expiration.Days` joined the existing pass. An index by date would cost every write a row; a scan of only the rules' prefixes costs other keys nothing.
The pass stores its position in the bucket's row before each page's deletions, and that entry takes the credit for the page and the deletions, which then use the users' batches.
A deletion names the version's index and date, so a later overwrite survives.

A PUT's date is its gateway's, which did not matter while no rule could delete a current version. A record now also has the shard's clock, but only if that is later than its date.
The clock runs only while some bucket has versioning or rules, so the objects that precede a cluster's first such bucket count from then. That errs towards keeping.

## Read-only keys

The authenticator marks the user, and each of the two handlers refuses all methods but GET and HEAD, so a new route is covered without a list.
That also refuses `run --dry-run`, which may create the user's bucket. A second lookup of the key in the handler would have found nothing after a concurrent revocation, and so no restriction.
A read-only key does not count as the last key of a user or of the administrators.

## Checks

Model-run, against `dev up`. `rclone purge` failed for each of six locked versions: a held null version, a multipart upload from `aws s3 cp`, a small object, a job's output, and both versions of a file
that a job had published with `--overwrite`, after `job rm`.

ceph/s3-tests at 5b39871, from outside the repository: all 39 `test_object_lock_*` tests pass. The tests that wait for an expiry ran against a build with a day of 5 s and a pass each second.

| Tests of `test_lifecycle*` and expiry | Result |
| --- | --- |
| `expiration`, `v2_expiration`, `expiration_versioning_enabled`, `expiration_days0`, `expiration_newer_noncurrent`, `noncur_expiration`, `deletemarker_expiration`, `deletemarker_expiration_with_days_tag`, `multipart_expiration`, `test_delete_marker_expiration` | Pass in the short-day build. The first two need `lc_debug_interval` to equal the day; with 10 s, the second rule was due before their check |
| `expiration_header_put`, `expiration_header_head` | Pass in the normal build, whose day they assume |
| `expiration_tags1`, `_tags2`, `_versioned_tags2`, `_noncur_tags1`, `_header_tags_head`, `_header_and_tags_head`, `_size_gt`, `_size_lt` | Fail: tag and size filters answer 501 |
| `expiration_date`, `set_date`, `set_invalid_date`, `transition_set_invalid_date` | Fail: `Expiration.Date` and transitions answer 501 |
| Those of storage classes and cloud tiers | Skip themselves |
