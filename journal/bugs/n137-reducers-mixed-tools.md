# N137: reducers mixed two builds of a tool

**Found by** a model tester of the fix of [K14](k14-reuse-mixed-program-versions.md).

**Symptom.** A tool was replaced during a reduce phase with two reducers, and the job succeeded with both versions' outputs.

**Cause.** Only the leading maps' programs were compared.

**Fix.** Each stage has its own checksum. It costs one more search for each stage and node.

**Test.** `TestToolThatIsReplacedDuringAReduceFailsIt`.
