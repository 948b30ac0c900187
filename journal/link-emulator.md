# Emulating sites without root

## Problem

A local cluster needs a 20 ms round trip and silent partitions between sites, for an ordinary user, and
the nodes must not know: a delay inside the RPC layer would test a different program from the one deployed.

## Options

- `tc netem` or network namespaces need root, or a kernel module that is often missing.
- One forwarding port for each (source site, node) pair needs address rewriting in the cluster map.
- A SOCKS5 proxy for each source site, in its own process. A node only needs `--proxy`, which is also
  useful on real networks. Chosen.

## What a cut must look like

Closing connections is wrong: the nodes would learn of the partition at once, which is the easy case.
Dropping bytes is wrong too: TCP never delivers a stream with a hole. The emulator holds the bytes, the
end of the stream and new handshakes, and delivers them late if the cut heals. That is what TCP shows an
application, and it produces the delayed messages that break careless protocols.

## Cost

Every cross-site byte passes through one more process and two more system calls. Figures from a local cluster
include that. The first version waited with `time.Sleep`, which an idle Go process rounds up by as much as a millisecond
each way; it now waits on a timerfd.
