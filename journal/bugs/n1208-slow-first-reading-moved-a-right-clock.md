# N1208: a slow first reading moved a right clock back

**Found by** a model tester of the clocks, on real processes. The fix of [N1056](n1056-wrong-clock-at-a-start.md) caused it.

**Symptom.** A gateway started behind a link that delayed replies by 1.3 s, and set its right clock back by 1.25 s.

**Cause.** A peer's agreed time was reduced by the round trip, which gives a lower bound, and then served as the upper one too.

**Fix.** Each such time gives both bounds. Over a link slower than 1 s they do not count as agreed.

**Test.** `TestSlowFirstReadingKeepsARightLocalClock`. The tester's script passes.
