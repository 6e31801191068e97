# An older instance replaces a seeder late

**Found by** a model tester.

**Showed as.** In a fleet of three that was six minutes old, a dead seeder was replaced after up to 73 s.

**Cause.** An instance asked less often with age, however few others there were to ask.

**Fix.** Its pause is also bounded by the size of its crowd, at 250 to 500 ms for each instance that may publish, and at least 3 to 6 s.

**Cost.** While a round is open, a small fleet sends up to about three bids a second.

**Test.** `faults/seeding/older-instance-replaces-a-seeder-late`, `ElectionTest`
