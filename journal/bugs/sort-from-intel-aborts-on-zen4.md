# A sort from Intel aborted on Zen 4

**Found by** a model tester.

**Showed as.** An instance on Zen 4 aborted in the JVM's sort for `long[]`, which an Intel seeder's code called.

**Cause.** Zen 4 has all instructions that the entry claimed. But HotSpot goes by the vendor and the family, and gives it the sort for AVX2, which takes only `int` and `float`.

**Fix.** The vendor, the model and the features are part of the fingerprint: see [the design](../kinds-of-processor.md), which also has the cost.

**Test.** `faults/claims/sort-from-intel-aborts-on-zen4`, which fails at cd585b2e, and `ProcessorTest`. A host that cannot pass for those processors checks the fingerprints of emulated ones.
