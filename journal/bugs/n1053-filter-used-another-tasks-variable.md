# N1053: a task got the result for another task's variable

**Found by** a model tester of the clients. Version 4 has it too.

**Symptom.** `run --each motif=@motifs.txt --map 'grep -c "$motif"'` on an input below 1 MiB succeeded, and 190 of 400 counts were those of another motif (27 of 400 in version 4, whose batches are shorter).
It needed no fault: only a built-in filter, a row's variable as its whole argument, and two values of equal length.
With `--map '"$tool"'`, 16 of 400 tasks ran another task's program, through a map whose keys had changed.

**Cause.** A runner decodes each request without copying, into a buffer that the next request overwrites. The first messages had only `bytes` fields, and a conversion to a string copied them.
A row's variables were added as `string` fields, which alias the buffer too. The cache of a stage's filter kept its arguments to compare them with the next task's, and the next request had changed them into exactly those. The cached filter then ran.
Two other string fields had already been cloned, each at its place of use, which should have shown the kind of fault.

| Option | Verdict |
| --- | --- |
| Clone in the filter's cache | It leaves the planner's map keys, the persistent processes' arguments and every later cache |
| Decode everything with copies | It copies each small input and each output once more, on the path of the main job |
| **Copy every string where a frame is decoded** | One small allocation for each variable. The contents of files still alias the buffer, and their type shows that they are mutable |

**Fix.** The last option, in `decodeFrame`. The two local clones are gone, and so are the two buffers that a runner gave up to keep its first messages valid.
Outside the sandbox, `rpc` decodes each message in a buffer of its own, except the chunks of blobs.

**Tests.** `TestEachTaskSeesItsOwnVariables` runs the case. `TestNoDecodedStringChangesWithItsFrame` finds the string fields by reflection, so it covers those that are added later. Both fail without the clone.
