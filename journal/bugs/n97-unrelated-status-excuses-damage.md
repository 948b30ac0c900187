# N97: an unrelated tested status excused damage

**Found by** a model tester of the fix of K11.

**Symptom.** `bash count.sh & timeout 1 sleep 5 || true` and `xargs zgrep -c X || true` succeeded with a short count.

**Cause.** A tested status above 1 excused every descendant of the shell, background jobs included, and a grep behind another program.

**Fix.** Each subshell of the command names its process, and the monitor lists ancestors only up to the first such one. Jobs without a subshell are listed as
exceptions. Only `set +e` excuses damage below a grep, and statuses 123 and 124 excuse none. A grep behind `timeout` or `env` is also a predicate for `&&`
again. Cost: one write to `/proc` in each subshell, which `ps` shows as `bash-PID`.

**Test.** `TestAnotherStatusExcusesNoDamage`.
