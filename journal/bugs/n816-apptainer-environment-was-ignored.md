# N816: the environment of an Apptainer image was ignored

**Found by** a model tester of users' reports.

**Symptom.** The image's `PATH` started with `/opt/conda/bin`, and the task ran the program in `/usr/bin`.

**Cause.** A root file system got no environment. Apptainer keeps it as shell scripts in `/.singularity.d/env`.

**Fix.** `image add` evaluates their assignments, without running anything, and refuses a script that does more. A model tester of the first fix found wrong values for `$HOME`, which is now set, and for an unquoted backslash or tilde, which is refused. The refusal of a SIF file now names the format (part of N865).

**Cost.** An image whose `%environment` sources another script must be edited first. A stored image must be added again.

**Test.** `TestImageHasTheEnvironmentOfApptainer`.
