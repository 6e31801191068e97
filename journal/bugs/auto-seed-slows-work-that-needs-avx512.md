# `--auto-seed` slowed work that needs AVX-512

**Found by** a model tester.

**Showed as.** AES-GCM, Base64, checksums and sorts ran at a quarter to a half of plain `java`'s speed.

**Cause.** The launcher gave `-XX:UseAVX=2` to each JVM that might seed, so the JVM made its stubs for AVX2.

**Fix.** It no longer does: see [the design](../kinds-of-processor.md), which has the speeds and the cost.

**Test.** `faults/launcher/auto-seed-slows-work-that-needs-avx512`, which fails at cd585b2e. It first timed the work. It now compares the JVM's features and flags with plain `java`'s, which works on any host.
