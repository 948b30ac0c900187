# N866, N867: the console repeated a click, and omitted running tasks

**Found by** a model tester of the console.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| N866 | A double click on Retry started two jobs | The token was dropped at the reply, and the button stayed until the `hashchange` event | The token lasts until that event |
| N866 | Its second click reached the new job's Cancel | Both buttons had one position | The second click of a series does nothing, and the buttons have different positions |
| N866 | A double click on Download saved twice | The action had ended before the second click | It stays pending for 500 ms after the download has started |
| N867 | Running tasks and their logs were missing | The page read only results | It lists them from `GET jobs/ID/logs`. That left out the tasks without stderr, which a stuck task often is, so it takes `include_silent` |
| N867 | A long stderr opened at its top | | It opens at its end, by `column-reverse`, so a refresh keeps the reader's position |
| N867 | A cancelled job's tasks read "Failed" | The API counts them as failed | "Failed or cancelled" |
| N867 | A full log never showed as stale | It was cached, so no request could fail | Each refresh reads the job's status |
| N867 | Sign out was off a 390 px screen | | The header wraps |

A rule that ignores every click within 700 ms of another was rejected: it would drop the second of two deliberate downloads.

**Cost.** A running job's page asks each storage node every 3 s. With more than 100 running tasks, whose logs can be 16 MiB, it does so only after a click on Show.

**Test.** `TestConsoleFollowsAJobOverHTTPS`, in Chromium. It places each second click between the first one's reply and its visible effect.
