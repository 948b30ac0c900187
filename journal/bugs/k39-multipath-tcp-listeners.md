# K39: listeners used Multipath TCP

**Found by** CI, on a kernel with Multipath TCP.

**Symptom.** `TestListenerHasALargerReceiveBufferThatStillGrows` failed on every run: the listener's receive buffer stayed locked, so it could not grow.

**Cause.** Go's listeners use Multipath TCP by default. Such a socket does not accept `SO_BUF_LOCK`, which `widenReceiveWindow` needs after it sets
the size. The gateway's listener had the same default, and there `TCP_INFO`, which tells whether a client is still connected and when its last byte
arrived, would describe only the first subflow of a Multipath TCP client.

**Fix.** `godebug multipathtcp=0` in `go.mod` makes every listener plain TCP, also future ones. Multipath TCP clients fall back to TCP. No cost.

**Test.** The test above, unchanged.
