# N55: Back after sign-out restored access to the console

**Found by** a model tester of the console.

**Symptom.** After a sign-out, Back showed an earlier console page of the tab, which kept polling with the previous user's key.

**Cause.** The back/forward cache kept that page with the key in memory. The browser tests had the cache off.

**Fix.** A page drops its key and its content on `pagehide`, and reads the sign-in again on `pageshow`. No cost.

**Test.** `TestConsoleShowsNothingFromAnEarlierState`, with the cache on.
