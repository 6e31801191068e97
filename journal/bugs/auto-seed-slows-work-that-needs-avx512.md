# Auto seed slows work that needs avx512 (open)

**Found by** a model.

**Shows as.** With AVX-512, a warm instance with --auto-seed runs AES-GCM, Base64, checksums and sorts at a quarter to a half of plain java's speed.

**Test.** `faults/launcher/auto-seed-slows-work-that-needs-avx512`, an expected failure.
