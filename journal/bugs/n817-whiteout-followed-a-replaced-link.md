# N817: a whiteout followed a link that its layer replaced later

**Found by** a model tester of users' reports.

**Symptom.** The files of the link's former target were missing from the image.

**Cause.** A whiteout was applied at its position in the layer.

**Fix.** One whose path has a link waits for the end of its layer. Deferring all whiteouts would be wrong too: an entry below a removed link would be written through that link. No cost.

**Test.** `TestLayersAreFlattened`.
