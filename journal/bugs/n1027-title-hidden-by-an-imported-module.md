# N1027: a title above a column that only an imported module reads

**Found by** a model tester of the partial fix of [N980](n980-title-above-a-column-of-a-script.md).

**Symptom.** A sheet had a title above one column, and `main.py` imported the asset `helper.py`, which read the variable. The header ran as a row, and the job succeeded.

**Cause.** Only assets whose file names occur in a phase's command, or in such an asset, were searched. An import omits the suffix, and `--init` was not read.

**Fix.** A module or a Python package also counts if its name occurs as a word, and so does an asset that `--init` names. The text of `--init` itself does not count as a use, since it has no row.
Searching every asset was rejected: data files would use up the bound of 16, and a script that never runs could refuse a right sheet.

**Test.** `TestTitleIsFoundThroughModulesAndInit`.
