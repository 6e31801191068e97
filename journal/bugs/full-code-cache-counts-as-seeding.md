# Full code cache counts as seeding

**Showed as.** A chosen seeder whose compilers have stopped for good still counts as seeding.

A model wrote this second case for [another bug](seeders-state-has-no-owner.md), whose file has the cause and the fix. It failed without that fix.

**Cost.** A seeder that gives up tells the election within about a second, not at once.

**Test.** `faults/seeding/full-code-cache-counts-as-seeding`.
