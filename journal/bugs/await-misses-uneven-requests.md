# `await` missed uneven requests on virtual threads

**Found by** a model reviewer.

**Showed as.** At about five requests a second, with a gap of half a second in every two, a seeder on virtual threads was at 0% after four minutes. On a platform thread it had reached 97%.

**Cause.** Input may miss two of a spell's eight looks, but all eight had to find a working thread awake. Between requests a virtual thread has no carrier.

**Fix.** If requests keep coming, a look that finds none is not held against the threads that have read in that spell. The same seeder then reached 95% in that time.

**Cost.** None known.

**Test.** `faults/seeding/await-misses-uneven-requests`, `TrafficTest`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
