# Sort from intel aborts on zen4 (open)

**Found by** a model.

**Shows as.** A seeder on Intel with AVX-512 shares a call of the JVM's sort for long[], and an instance on AMD's Zen 4 aborts in it.

**Test.** `faults/claims/sort-from-intel-aborts-on-zen4`, an expected failure.
