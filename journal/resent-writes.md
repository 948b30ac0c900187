# Resent writes

## Problem

Each HTTP attempt was a write of its own. With one gateway paused, `mobula rm` failed over and succeeded, `mobula cp` wrote the key
again, and the resumed gateway then ran the abandoned DELETE: 25 to 33 of 40 confirmed objects were deleted. The history checker
missed it because its clients never resent, and the docs listed it as an exception.

## What clients send

Recorded by a mock server on loopback that answered each write with 503 twice.

| Client | `amz-sdk-invocation-id` | `amz-sdk-request` | Signed | `X-Amz-Date` |
| --- | --- | --- | --- | --- |
| AWS CLI 2.36.47, boto3 1.43.107 | constant | `attempt=1`, then `ttl=...; attempt=2; max=N` | neither | new for each attempt |
| rclone 1.73.3, PUT | **new for each attempt** | always `attempt=1; max=1` | both | new |
| s5cmd, AWS SDK for Go 1.44.298; PUT and DeleteObjects | none | none | | new |

The guess had been that every SDK-based tool sends a constant ID. rclone retries uploads above the SDK, so two of the four tools depend
wholly on the rules for clients without one. Those rules therefore apply to every write. Since the ID is unsigned, it is
hashed with the access key, bucket, operation, upload and part, and a fence names the key and version ID.

## Options for the fence

| Option | Cost for a first attempt | Weakness |
| --- | --- | --- |
| A row for every invocation | Two puts, two deletes and a point read, beside the write's three puts | Doubles the cost of the hot path. It is the only option without the exception below |
| Order attempts by `X-Amz-Date` | None | One second of resolution, clients' clocks, and deletions leave nothing to compare with |
| **Retries store a fence; versions keep the ID** | 9 bytes in the record, one SHA-256 block or two, one map lookup | A retry applies again if no version shows the first attempt any more |

Details that the first draft had wrong:

- **A gateway's own 4xx cannot be replayed to later attempts.** An upload that the client abandons ends as `IncompleteBody`, and
  botocore resends after `BadDigest`. Such a fence voids the attempts up to its own number only.
- **That 4xx can be false.** The retry of a move's CopyObject finds no source. The fence's command looks for the version of an
  earlier attempt, and the gateway then answers with that.
- **`NoSuchBucket` and a malformed DeleteObjects have no shard.** Their fence goes to all shards, and the hash uses the bucket's name.
- **A retry must not confirm an unverified version**, whose bytes one site may lack. It gets 503 until the repair ends.
- `PART_CHANGED` is no outcome: the gateway starts the completion again under the same attempt.

The control group already keeps the outcomes of its last 65,536 commands. Deriving the command ID from the invocation would have
replayed `CreateUser` with a secret that was never stored. Instead a retry begins with an empty command whose ID voids the earlier attempts.

## Options for time

| Option | Weakness |
| --- | --- |
| The greatest wall clock in any command | One gateway that is a year ahead voids all writes for a year, and a 10 s deadline needs clocks that agree within 10 s |
| Every proposer's estimate, as a Lamport clock | In an idle shard nothing advances it, so a proposal that waited in a paused replica looks punctual |
| The leader proposes ticks | Entries and syncs in an idle cluster, and a resumed leader appends the old proposal before its tick |
| **The leader puts a reading ahead of what it appends** | 15 lines in `consensus`, and up to two entries a second in a busy shard |

A gateway learns the offset from each reply, and before its first write from the nearest replica. Learning that one through
an empty command made each gateway's first PUT to each shard take 67 ms instead of 24. An estimate that is behind
voids a proposal, and the gateway proposes again if the client is still there.

A deadline alone cannot bound an attempt: an upload takes hours, and a proxy can hold a request for as long as a gateway's clock accepts
its signature. So an expired fence leaves its signing time in the header, and older signatures are refused. That compares the client's
clock with itself. A long attempt asks the shard every 9 minutes whether it has a fence, and that answer covers the next 45. If all clocks are
set back, the header would refuse every write, so a signature that the leader's clock also finds fresh passes. A fenced attempt
thus needs a delay of 45 minutes and the same error in a gateway's and the leader's clock.

## Clients without an ID

`net/http` cancels a request's context only after the handler has read the body and a background read has seen the close, which
races with the proposal. One `getsockopt(TCP_INFO)` before each proposal gives the connection's state, and the time since its last byte, as
the kernel saw them during the pause. That shrinks the window of a paused gateway from 15 minutes to 10 s. A shorter deadline, renewed while
the client is connected, was rejected by reasoning: once queueing exceeds it, every write is proposed repeatedly and none is applied.

## Evidence

- The paused-gateway script: 0 of 120 keys reverted, deleted or restored.
- Each group of the history checker has a client that resends through a transport that abandons 40% of the attempts and delivers them 1 to
  600 ms later. The mutants `no-retry-fence` and `no-invocation-id-in-version` fail it.
