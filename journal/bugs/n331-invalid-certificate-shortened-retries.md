# N331: one invalid certificate still shortened a new command's retries

**Found by** a model tester of the fix for N288.

**Symptom.** A command that started during the restart of the valid gateway failed after 0.1 s.

**Cause.** Until some gateway had replied, the same invalid certificate counted again in each round. That was meant to keep the advice on `AWS_CA_BUNDLE` when a gateway is down.

**Fix.** Any other error resets the count. A call that runs out of time names the certificate's error as well.

**Cost.** Without the authority and with one gateway down, the advice comes after 20 s.

**Test.** `TestSkipsGatewayWithInvalidCertificate`.
