# N1162: a trap that exits ran for an inserted check

**Found by** a model tester of the refusals of [N186](n186-traps-see-the-checks.md). Version 4 has it too.

**Symptom.** With `skip() { echo NA; exit 0; }; trap skip ERR; set -E`, `f | wc -l` printed 1 where bash prints 0. With `exit 1` the right command failed. `: $((errors++))` in a trap counted the checks.

**Cause.** An action that exits was accepted, since it cannot run twice. But its only run can be for a check, where bash never runs it. The arguments of `:` and `true` were not inspected.

**Fix.** Both are refused, and so is a call of one of the command's functions, even with `>&2`. The analysis that followed functions (a1be8932) is removed.

**Cost.** Harmless traps are refused too, such as `trap 'rm -f x; exit 1' ERR` beside an untested `! f`. Under `set -Ee`, pipelines and `if ! f` refuse no trap.

**Test.** `TestTrapWhoseFirstRunChangesTheResultIsRefused`.
