# N59: no restore worked after most initial metadata nodes were replaced

**Found by** a model tester of the operator's tools.

**Symptom.** After the loss of every metadata disk, each form of `admin restore` failed with `has no replica of the control group`.

**Cause.** The empty nodes started the replicas of `cluster.toml`, and asked only each other for the topology. Two of five initial voters never declare a loss.

**Fix.** A metadata node without a map also asks up to 16 of the nodes that have called it, each second. Storage nodes and gateways have saved the topology, and
keep reporting their marks. No cost.

**Test.** `TestRestoreAfterMostInitialMetadataNodesWereReplaced`.
