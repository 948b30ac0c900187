# N65: an upload stayed on two full nodes

**Found by** a model tester of stored bytes.

**Symptom.** Every attempt of a part got `out of space` while four of six nodes were empty.

**Cause.** Parts went to the nodes of the upload's last part, whatever their free space.

**Fix.** A part skips such a node if its heartbeat shows too little space. The completion then moves parts to one node in each site.

**Test.** `TestPartAvoidsTheFullNodesOfItsUpload`.
