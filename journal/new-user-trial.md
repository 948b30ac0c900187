# A new user's trial

A model played the user: a systems administrator and bioinformatician who read only the README and `docs/`. The same
model then made the fixes. No person took part. The trial ran at commit 98be2e6, on one machine, as an ordinary user.

## What was tried

Three sites from `mobula init` and `mobula node` on loopback addresses (five metadata nodes, two gateways with TLS, four
storage nodes). Two users; Debian's bowtie2 example reads uploaded with the AWS CLI, s5cmd and rclone; a shared prefix; a
recursive delete undone with `restore`; a job with an asset and a reduce, whose count (83) equalled local bash's; a truncated
input debugged with `job results` and `shell`; a storage node killed, removed and replaced; `status`, `fsck --verify` and
metrics. Deliberate mistakes were made at each step. No data was lost, and no job gave a wrong answer.

Not tried: the Debian package, systemd, the console, samtools over S3, quotas, and the loss of a site.

## What tripped the user

| Observed | Change |
| --- | --- |
| After a truncated input was uploaded again, `job retry` failed in the same way, and its summary advised another retry. | The retry warns that the input has changed. The summary says that a retry keeps the commands and versions, and names `mobula shell`. |
| The summary said "allow partial results", but `job retry` had no such flag, so leaving out one input meant running every map again. | `job retry --allow-partial` |
| No page said how to make the first request. The administrator's key had to be cut out of a TOML file. | `init` writes `administrator.env` and prints the next step; deployment.md has "Connect". |
| A gateway on a loopback address ignored `gateway.crt`, and logged no endpoint. | It logs its URL. |
| `https://` to that gateway was retried for 20 s, and ended in "first record does not look like a TLS handshake". The reverse gave only "Bad Request". | Both fail at once and name the scheme. |
| A key file with CRLF gave "invalid header field value", and advice to check the endpoint. | White space around the keys is ignored. |
| A script asset with CRLF gave "required file not found". | A warning at submission. |
| A prefix without its slash became one missing input, with advice to retry. `s3://runs/*.fq.gz` matched nothing, without a reason. | Each names the rule. |
| Reading a deleted, versioned key gave advice about wildcards. | It names `mobula restore`. |
| `--timeout 2d` and `--before 1d` were refused; `job logs` suggested `ls`. | Days are accepted; it also suggests `results`. |
| A misspelled site gave: node "east-1" has the same ID as metadata node "east-1". | It names both sites. |
| A cluster without storage nodes reported "no free space". A removed node showed free space and a running task. | "no live storage node"; no stale figures. |

The docs contradicted each other on the rate of logged failures and on what ListBuckets shows. They gave the job flags and
the promises twice, split the removal of a node over two pages, and never said how to replace one. They had `init` write
`ca.key` into the nodes' own configuration directory. The README lacked two pages, and the package table several packages.

## Choices (reasoned, not measured)

- A retry that reads current versions was rejected. Its result would mix two snapshots, which breaks P4.
- CRLF in an asset is a warning. The bytes must not be altered, and a CRLF table, or a script run as `python3 x.py`, is valid.
  So `grep -f` with a CRLF pattern file still matches nothing, as it does outside Mobula.
- A prefix without a slash stays a missing object. `run1` could be a key as well as a prefix of `run10/`.
- A loopback gateway still defaults to plain HTTP, which is what a proxy on the same machine expects.
