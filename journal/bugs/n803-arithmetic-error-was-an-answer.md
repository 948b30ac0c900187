# N803: an arithmetic error was a predicate's answer

See [N802](n802-arithmetic-errors-passed.md).
