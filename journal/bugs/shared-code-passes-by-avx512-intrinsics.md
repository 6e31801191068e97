# Shared code passed by AVX-512's intrinsics

**Found by** a model tester.

**Showed as.** A warm instance ran ML-KEM at half of plain `java`'s speed, for good.

**Cause.** HotSpot has those intrinsics only for AVX-512. The seeder was held to AVX2, and shared the methods' Java code. An instance took any code whose instructions it had.

**Fix.** A seeder compiles for its own processor, and an instance takes only its own kind's code: see [the design](../kinds-of-processor.md), which has the speeds and the cost.

**Test.** `faults/claims/shared-code-passes-by-avx512-intrinsics`, which fails at cd585b2e. It first timed the work. It now checks that the entry calls the stub, and that no code comes from a seeder with fewer features.
