# N814: a link in a prefix ran the node's program of that name

**Found by** model testers of tasks and of users' reports.

**Symptom.** A virtual environment of pyenv's Python, added on `host`, ran `/usr/bin/python3`, and the job succeeded.

**Cause.** The check of links was skipped on `host`, and covered only `bin` elsewhere. `PATH` leads past a broken link.

**Fix.** `image add` refuses a link in `bin`, `lib` or `lib64` unless each step stays in the prefix or the base, and names other broken links. The client cannot know what a node has,
and stored images were never checked, so a sandbox also replaces a broken link in `bin` with a script that aborts, if the search would find another program.

**Cost.** A link into a tool directory is refused. `image add` walks the prefix twice, and a sandbox on `host` reads the links of each prefix's `bin`.

**Tests.** `TestLinkOfAPrefixOnTheHostMustWorkInATask`, `TestBrokenLinkOfAPrefixDoesNotSelectTheProgramOfTheHost`.
