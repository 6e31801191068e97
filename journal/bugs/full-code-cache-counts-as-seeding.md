# Full code cache counts as seeding

**Showed as.** A chosen seeder whose compilers have stopped for good still counts as seeding.

A model wrote this second case for [another bug](seeders-state-has-no-owner.md), whose file has the cause, the fix and its cost. It failed without that fix.

**Test.** `faults/seeding/full-code-cache-counts-as-seeding`.
