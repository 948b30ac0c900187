# N33: `--split` accepted truncated gzip and BGZF

**Found by** two model testers, of jobs and of field use.

**Symptom.** The job succeeded without the missing records if a file ended inside a member's file name, after its first byte, or at the end of a BGZF block. A file padded with zeros, which `zcat` reads, was refused.

**Cause.** The gzip library returns a bare `io.EOF` from a header's strings, which was taken for the end. Nothing looked for BGZF's EOF marker.

**Fix.** The reader takes one member at a time, and ends only where no byte, or only zeros, follow one. A last member that is a BGZF block must be empty. An empty object named `.gz`, `.bgz` or `.bgzf` is refused.
No other code uses that library's gzip reader. A plain gzip file that ends exactly between two members is a valid file, for `zcat` too.

**Cost.** BGZF from tools that write no EOF marker is refused.

**Tests.** `TestEveryTruncationIsRefused`, `TestOnlyZerosMayFollowTheLastMember`.
