# N51: the console omitted failures and showed old figures as current

**Found by** a model tester of the console.

| Symptom | Cause and fix |
| --- | --- |
| Early inputs that failed late were on no page. | A full page was cached, but results are in input order. It is read again when the count changes. |
| A resumed gateway's old traffic was drawn as current. | Missed intervals were not recorded. They are now, as empty ones. |
| Only the first of two running maps was `current`. | All phases of the current stage are marked. |
| "Running 0" without a scheduler | A waiting job without known tasks shows "unknown". |
| A search missed "waiting", a trailing space, and a ninth input. | The first two match. The list has only the first inputs, and the field says so. |
| A dead node showed free space. | It shows none. |
| After Back, the search field disagreed with the list. | A navigation sets the field. |
| A tab that was hidden showed old figures unmarked. | They are marked stale until the refresh. |
| Durations followed the browser's clock. | They follow the gateway's `Date` header. |
| "1–8 of 7"; a huge page number signed the user out; raw `fetch` errors | The total covers the rows, the page is bounded, and sign-in errors name their cause. |

**Cost.** A running job's page of failures is read at each refresh in which their count has changed.

**Test.** `TestConsoleShowsNothingFromAnEarlierState` covers the failures, the current phase and the clock. The other rows have no test of their own.
