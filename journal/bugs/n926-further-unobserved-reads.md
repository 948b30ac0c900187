# N926: further reads that the observer missed

See [N804](n804-unobserved-reads.md).
