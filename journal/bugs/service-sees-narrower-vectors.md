# A service saw narrower vectors

**Found by** a model tester.

**Showed as.** With `--auto-seed` on Zen 4, Lucene gave other scores than under plain `java`, because it reads `MaxVectorSize`.

**Cause.** The launcher gave `-XX:UseAVX=2` to each JVM that might seed.

**Fix.** It no longer does. Each kind of processor has its own build and seeders: see [the design](../kinds-of-processor.md), which also has the cost.

**Test.** `faults/launcher/service-sees-narrower-vectors`, which fails at cd585b2e. A host that cannot pass for Zen 4 checks who has set the flag.
