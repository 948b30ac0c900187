# N288: one gateway's invalid certificate stopped its clients

**Found by** a model tester of the deployment, as a lead.

**Symptom.** With an expired or untrusted certificate on the first of `MOBULA_ENDPOINTS`, every command failed, although the other gateways worked.

**Cause.** The client took every verification error for a mistake in its own configuration, and ended the call.

**Fix.** The endpoint counts as failed, and the next one is tried. The call ends with the advice on `AWS_CA_BUNDLE` after as many such errors as there are endpoints.
Other errors reset that count once any gateway has replied, so a 503 of the valid gateway is still retried for the whole retry timeout.

**Cost.** A client without the authority makes one handshake with each endpoint before it fails.

**Test.** `TestSkipsGatewayWithInvalidCertificate`.
