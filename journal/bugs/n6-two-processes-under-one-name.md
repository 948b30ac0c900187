# N6: two processes ran under one node name

**Found by** a model tester of the operator's tools.

**Symptom.** A second storage process with a running node's name received copies in a `healthy` cluster. When it was stopped, up to 160 of 450 confirmed objects
were left in one site.

**Cause.** A registration replaced the address in a live node's row without a check. Each process then registered again every second.

**Fix.** The handshake names the process's incarnation, so a node can tell itself from a namesake.

- A starting process dials the address in its row, and its own advertised one. It exits if another process answers under its name.
- A registered process that finds another address in its row has been replaced while it was paused or cut off. It disconnects and exits.
- One whose advertised name now leads to its replacement notices the other's heartbeats, dials that address, and exits.
- When a storage node's address changes, its peers close their data connections to it.

A disk ID in the row was rejected: a replaced disk or machine has a new one too, and must be able to join under the old name.

**Cost.** A start at a new address waits up to 3 s if the old address drops packets.

**Test.** `TestSecondProcessUnderALiveNameExits`, for each role, and `TestReplacedMachineStopsWhenItReturns`.
