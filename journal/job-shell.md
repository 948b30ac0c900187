# Carrying an interactive shell through the gateways

**Problem.** A shell is a long, two-way stream. Gateways keep no state, and the API authenticates each request with SigV4.
The alternatives were reasoned about, not built.

- **An upgraded HTTP connection** has the lowest latency, but dies with its gateway, and checks the user's key only once.
- **A job with an interactive task** would reuse the most, but a retry or a second attempt of a shell is wrong, and it has no output to commit.
- **Chosen: polled requests with offsets.** The node holds the state and the shell's ID names the node. A resent write is
  skipped by its offset, and a read is repeated until the next one acknowledges it. A keystroke costs one signed request.

On the node the shell is the one attempt of a job without a scheduler, so admission, limits, assets and input verification
are the task's own code. The node creates the terminal and passes its descriptors in, so `tty` finds no name for it.
