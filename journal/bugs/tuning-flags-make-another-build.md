# Tuning flags made another build

**Found by** a model tester, at e0f0cbc.

**Showed as.** An instance with `MinTLABSize`, `PretenureSizeThreshold` or the like started cold.

**Cause.** The list of harmless flags lacked them.

**Fix.** They are listed, with their families. `-Xshare:off` and an absent archive must [stay another build](no-archive-makes-another-build.md): without an archive the JVM decodes classes without a base, so its machine code differs. The manual now says so, and the script expects these two to make one other build.

**Cost.** None.

**Test.** `faults/fingerprint/tuning-flags-make-another-build`.
