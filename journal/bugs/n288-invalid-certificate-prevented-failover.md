# N288: one gateway's invalid certificate stopped its clients

**Found by** a model tester of the deployment, as a lead.

**Symptom.** With an expired or untrusted certificate on the first of `MOBULA_ENDPOINTS`, every command failed, although the other gateways worked.

**Cause.** The client took every verification error for a mistake in its own configuration, and ended the call.

**Fix.** The endpoint counts as failed, and the next one is tried. The call ends with the advice on `AWS_CA_BUNDLE` after as many consecutive such errors as there are endpoints.
The first version had a [gap](n331-invalid-certificate-shortened-retries.md).

**Cost.** A client without the authority makes one handshake with each endpoint before it fails.

**Test.** `TestSkipsGatewayWithInvalidCertificate`.
