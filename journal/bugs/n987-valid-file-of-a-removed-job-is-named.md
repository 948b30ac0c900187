# N987: a valid file of a removed job is named as stale

**Found by** a model tester of the fix of N902, which caused it.

**Symptom.** A job with `--reuse` fails and advises to delete a group's file whose input exists.

**Cause.** A tombstone has no inputs, so equal INPUT arguments are taken for equal inputs. The removed job may also have had a list, or a later snapshot.

**Not fixed.** Without the rule, a renamed input counts twice in a job that succeeds, which is worse. It has no test yet.
