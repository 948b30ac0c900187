# N121: `--reduce-files` refused a long base name without saying why

**Found by** a model tester's reading of the code.

**Symptom.** An input whose base name exceeds 255 bytes failed the phase as "not a valid name".

**Cause.** Linux allows no longer name. A map shortens it, but in a merge the names identify the samples.

**Fix.** The refusal stays, and its message and the docs name the limit.

**Test.** `TestReduceFilesRefusesALongBaseName`.
