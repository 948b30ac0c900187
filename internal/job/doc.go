// Package job holds a job's record and the methods that gateways, schedulers and agents call on each other.
// Its subpackages plan, submit, schedule and run jobs.
//
// A job's durable state is its record (a compare-and-swap register), its snapshot and one result for each
// task. Assignments live in memory only. The invariants:
//
//   - A snapshot that no record names is released only after a record has made that permanent.
//   - No task is dispatched before the record has committed the plan, so all results refer to one snapshot.
//   - A task's result lives in the shard of its output key and commits once, together with its output.
//   - A stage starts when both sites hold a result for every task of the previous stage, and reads committed outputs only.
//   - A job ends after the results that the shards have taken have been counted against its tasks.
package job
