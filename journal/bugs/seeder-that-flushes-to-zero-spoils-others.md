# Seeder that flushes to zero spoils others (open)

**Found by** a model.

**Shows as.** A seeder on a host that preloads a library linked with -ffast-math publishes wrongly folded numbers, which sound instances then use.

**Test.** `faults/claims/seeder-that-flushes-to-zero-spoils-others`, an expected failure.
