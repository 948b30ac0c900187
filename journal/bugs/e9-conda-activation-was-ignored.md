# E9: a conda image lacked the variables of its activation

**Found by** a model's review of the documents.

**Symptom.** A tool that finds its data or its Java through such a variable behaved differently in a task, without an error.

**Fix.** `image add` runs `etc/conda/activate.d/*.sh` in bash, and stores what they export. They see markers in place of the base's values: a model tester of the first fix showed that a shared base's `BASH_ENV` ran on the client.
It also reads `etc/conda/env_vars.d` and `conda-meta/state`.

| Rejected | Why |
| --- | --- |
| Source the scripts in each task | R's script runs `R CMD javareconf`, which writes to the prefix. Each task would pay for it, and the fast paths would be lost |
| Interpret only assignments, as for Apptainer | The compilers' scripts, which R depends on, call programs, so most environments would be refused |

**Cost.** The scripts run with the rights of whoever adds the image, and the digest of an environment with such scripts changes. `--no-activation` gives the earlier image.

**What stays.** Files have one fixed time, as the manual says. A directory that a script puts first in `PATH` follows the prefix's `bin`, so the import is refused if both have a program of one name.
An image that extends the nodes' `PATH` has a field that version 4 refuses; the tester had shown that such a node ran another program.

**Test.** `TestImageHasTheVariablesOfCondaActivation`.
