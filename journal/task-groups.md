# A reduce task for each group

A merge for each sample or region needs the outputs of some tasks of the previous stage. The groups are not known before that stage is listed, and a later stage may group groups.

The scheduler derives the groups from the previous stage's committed results, which have their variables. Those are immutable, so each scheduler gets the same groups in the same order,
and a group is an ordinary reducer with an index.

How a group finds its members, for G groups and N results:

| Option | Cost |
| --- | --- |
| Each group scans all results | G times N rows: a billion for a million tasks in 1,000 groups |
| Each scans from its first to its last member | The same for `--each region`, which varies fastest |
| A partition for each group, as in a shuffle | An index entry for each group in every result, and the groups must be known first |
| Point lookups | A shard stores results in overlapping blocks, and has no such query |
| **The task carries its members' rows** | One scan for the groups, and one for each 64 MiB of rows |

Only the last was built. A group with more than 2 MiB of rows scans by itself, and there can be few of those. One request to an agent ends after 8 MiB of tasks, since a window of such tasks
could exceed the largest message. A million tasks in 1,000 groups gave each group its 1,000 lines.

With `--allow-partial`, a group without a successful task does not stop a later gather, although a failed reducer does: the user has asked to go on without the failed inputs.

A group is placed like any reducer, and fetches its members' files. Placing it beside most of their bytes is left to do.
