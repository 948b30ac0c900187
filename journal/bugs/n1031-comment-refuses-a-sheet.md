# N1031: a script's comment refuses a valid sheet

**Found by** a model tester of the partial fix of [N980](n980-title-above-a-column-of-a-script.md), which caused it.

**Symptom.** A sheet of one column had the first row `X`, only a program read its variable, and a comment in an asset had `$X`. The submission took the header for a title.

**Cause.** Comments were searched like code.

**Fix.** A refusal must also hold without the lines that start with `#` or `//`. The check still runs with them first, so a comment that names the header keeps a sheet valid. A comment after code still counts.

**Test.** `TestTitleIsFoundThroughTheScriptsAmongTheAssets`.
