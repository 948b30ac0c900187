# Judging pipeline stages in real bash

`pipefail` alone fails `zcat | head` and a grep without a match, and reports only the last failing stage, so a truncated file piped into a
grep without a match looks like the harmless case. Each stage's status is needed, without changing anything else that bash does.

The options, compared by reasoning:

| Option | Objection |
| --- | --- |
| Interpret commands with mvdan.cc/sh | It is not bash, and differences would be silent. |
| Reprint the syntax tree with checks added | Bash would run our rendering of the user's quoting and here-documents, with other line numbers. |
| An `ERR` trap | It replaces the user's own, and cannot turn `-e` back on after tolerating a status. |
| `PIPELINE \|\| judge` everywhere | Bash ignores `-e` inside everything left of `\|\|`, so `{ false; echo partial; } \| cat` would succeed. |

Chosen: insert text at the parser's offsets. A pipeline of simple commands gets `|| judge`, which costs nothing when it succeeds. A pipeline with a stage that runs
shell code gets `set +e` in the parent shell only, and each such stage turns `-e` back on.

A tolerated status must stay visible. If the judge returned 0, `grep -q X; echo $?` would print 0 without a match: a wrong answer where plain `bash -e` would
have stopped. So the judge restores `$?`, and `PIPESTATUS` if the command mentions it.

Insertion has one hazard that I found on review: a backslash that ends the command is literal, but would quote the inserted space. It is doubled first.

Three tests hold this together: a table of the success rules, run in both forms; the script against unchanged bash; and 300 seeded commands, direct against bash, comparing stdout, stderr and the error.
