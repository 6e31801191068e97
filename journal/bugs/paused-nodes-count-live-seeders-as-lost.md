# Paused nodes count live seeders as lost

**Found by** a model tester.

**Showed as.** After each node had been paused three times, the first seeder that died was replaced after over two minutes.

**Cause.** A node counted each lease that ended by its own clock, also while it was away itself.

**Fix.** `Losses` only suspects a loss until the place is given away, and takes it back when that seeder speaks again.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeding/paused-nodes-count-live-seeders-as-lost`, `ElectionTest`
