# N1079: a burst got network errors instead of answers

**Found by** a model developer's [bursts of 128 PUTs](../narrow-link.md#bursts) with `--no-retries`, of which 32 or 72 ended in network errors.

**Symptom.** With a whole cluster on one core, 64 PUTs failed at once: 32 in each site, which is exactly one gateway's share.

**Cause.** The Go client abandons all attempts at a gateway that misses a health check of 750 ms while another answers, so that their retries can use that one. It did so also with `DisableRetries`, where nothing follows. The cause was inferred from the counts, and then shown by the test.

**Fix.** Without retries the attempt keeps waiting, and only later calls avoid the gateway. Two such bursts then had no network error; one of three had them before.

**Cost.** Such an attempt notices a paused gateway after 20 s instead of 1 s.

**Test.** `TestOnlyAttemptOutlastsAFailedHealthCheck`.
