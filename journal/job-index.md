# Listing and expiring jobs

## Problem

`job ls` read and decoded every record of every shard, for any user. Only `job rm` freed results.

## The index (reasoned)

Jobs are sharded by ID, so a page merges all shards. One index by time, filtered while it is scanned, would make `--state running` or a rare name read a million rows.
So a job has an empty row for each combination of owner or any, state or any, and name or any: four rows, or eight with a name, of which a change of state replaces half.
A listing then reads only rows that it returns.

A request without `limit` still gets all jobs, oldest first. Beyond 10,000 it is refused, because a program that knows nothing of cursors would take a first page for the whole.

With a million jobs in two shards, in one process on three cores of a loaded machine, four calls of `Service.ListJobs` each: the first 100 jobs took 1.5 to 2.8 ms for a user and for an
administrator, 1,000 took 16 to 29 ms, a name that one job in a thousand has 2 to 8 ms, and a state without jobs under 1 ms. That excludes HTTP.

## Jobs of formats 1 to 3

The shard cannot decode a record, and nothing may rewrite a whole shard in one entry. Writing each record again would raise its revision under a running scheduler, and need both sites.
So a mutation adds up to 256 entries without a new revision, and a last one marks the shard. Until then the shard refuses index scans, and the gateway that meets the refusal
runs the migration. A shard whose first job has format 4 marks itself, so a new cluster never migrates.

## Expiry

`job-retention` is unset by default, since earlier versions promised results until `job rm`. Expiry is that same removal, so the tombstone keeps the provenance and the digests
that detect a job's own outputs. It scans the three final states up to the cutoff: a job ends after its submission, so no index by end time is needed.

Uploaded assets are ordinary objects, and the command line skips the upload of one that exists. Deleting by age alone could remove half a directory between that check and the submission, and the job would
run with the rest. So the command line writes an asset again after 3 days, expiry waits at least 7, and each delete is conditional on the version that it has examined.

Databases that a restore has superseded are still deleted only by `admin gc --delete-kept`: they may hold the only record of a confirmed write.
