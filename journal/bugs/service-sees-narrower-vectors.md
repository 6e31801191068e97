# Service sees narrower vectors (open)

**Found by** a model.

**Shows as.** With --auto-seed, the JVM tells a service that its vectors are narrower than under plain java, so on Zen 4 Lucene gives other scores.

**Test.** `faults/launcher/service-sees-narrower-vectors`, an expected failure.
