# The write limits on real servers

## Questions

Processes on one machine share its disk, its kernel and a loopback without packets, and 32 cores cannot hold 24 servers.

1. Do six four-core servers hold 15,000 PUTs a second with deletes for ten minutes? Three clusters of version 4 and one of version 3 run at the same time.
2. Do the same 24 servers, as one cluster, reach 60,000 PUTs a second at a p99 of 100 ms, and what gives way above that?
