# N941: an arithmetic error skipped statements

See [N802](n802-arithmetic-errors-passed.md).
