# The object write path

## One blob for every object

A multipart object could be a list of part blobs in its record. That makes Complete trivial, and
everything else harder: a 40 GB object has 5,000 parts, so repair, garbage collection, pins and `stat` would
each handle a list, and a task needs one seekable file. Instead, Complete asks the nodes to compose a new
blob from hard links. It also settles a known class of data loss: a re-sent part or a late Abort frees
part blobs, and the object no longer shares any. CopyObject is the same operation with one source.

## A node fails during a stream

The gateway cannot rewind the client's body. Options: fail the request (but some clients never retry a
part), spool the body on the gateway (but gateways keep no state, and memory must be constant), or go on
with the surviving copy and replicate from it before the commit. The last was chosen. Only the loss of
both nodes during one stream fails the request.

## Hedging small copies

A copy is hedged after three times the moving average of the store latency, and at least 100 ms. A fixed
delay would double the traffic exactly when the cluster is overloaded. All copies of one write share the
write's ID, so the loser of a hedge is an ordinary orphan: deleting it early only saves space.

## Deleting a bucket without an unfence step

Fence, check for emptiness and unfence on failure leaves a bucket unwritable if the gateway dies in
between. With generations there is no unfence: a cancelled deletion increments the generation, and whoever
meets a fence finishes the deletion. A fenced generation cannot gain an object, so all of them agree.

## A resent write that lands late

With a server paused for 6 s at 15,000 writes a second, the benchmark reported a key that did not hold its last confirmed write.
The first guess was that the resumed gateway served requests that had waited in its sockets. A guard that dropped writes from closed
connections was written, but its test passed without it, so it was not kept. What remains is a request that the gateway had already
proposed: the client resends it elsewhere, overwrites the key, and the first attempt applies after the resume. The benchmark now records resent
writes, and a rerun showed one such key and no other difference. S3 has no request identity that would let two gateways deduplicate.
