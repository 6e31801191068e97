# Seeders that gave up spread

**Found by** a model, by reading.

**Showed as.** Two chosen seeders met a class from outside the build. A running instance took their place, dropped its shared code, and gave up too.

**Cause.** The nodes took a seeder that gave up for one that had ended.

**Fix.** Its last word says that it gave up, and only an instance that is starting then takes its place. A limit on such seeders would also bar a release whose options have been mended, so there is none.

**Cost.** If only that one seeder was at fault, its place stays vacant until the next start.

**Test.** `faults/seeding/seeders-that-give-up-spread`, which failed without the fix. `ElectionTest` has it too.
