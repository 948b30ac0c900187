# N864: a failed lock enable left versioning on

**Found by** a model tester of field reports. Its days exceeded the limit.

See [N862](n862-lock-stopped-halfway.md) for the cause, the fix and the test.
