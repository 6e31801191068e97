# Shared code passes by avx512 intrinsics (open)

**Found by** a model.

**Shows as.** With AVX-512, a warm instance runs ML-KEM at half of plain java's speed after 40 s of CPU time, also without --auto-seed.

**Test.** `faults/claims/shared-code-passes-by-avx512-intrinsics`, an expected failure.
