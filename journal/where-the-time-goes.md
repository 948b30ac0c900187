# Where the main job's time goes

## Questions for many machines

On one machine the 32 cores limit every job, so only many machines show the coordination. The run asks for 950 storage nodes, the user's size, and takes 476 if it cannot have them.

1. For each of the five commands: when have half, 90% and all of the shards and nodes ended each step, what do the machines do until then, and why are the last ones last?
2. How far is each from the least time that these machines could need?
3. What breaks first with twice the writes, five times the inputs, and a larger share of the metadata hosts for jobs?
