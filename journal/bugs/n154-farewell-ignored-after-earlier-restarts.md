# N154: a graceful restart during a site loss stopped reads after earlier restarts

**Found by** a model tester of the fix of K27.

**Symptom.** After any rolling restart, a later graceful restart during a site loss left some groups without a leader.

**Cause.** A replica ignores a farewell while it is unsure which incarnation of the sender is the live one. Two followers exchange no envelopes, so that never ended.

**Fix.** A replica probes such a voter at each heartbeat until it has answered.

**Cost.** One exchange after each restart, and ten small envelopes a second to such a voter while it is down.

**Test.** `TestGracefulRestartsDuringASiteLossKeepTheQuorum` now begins with a rolling restart.
