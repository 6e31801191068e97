# `await` passed for a timer that starts threads

**Found by** a model tester, on the fix for [short threads](await-fails-for-short-threads-in-light-traffic.md). No release has that fix without this one.

**Showed as.** A seeder that got one health check a second reached 98%, as its timer started a thread for each task and those used 0.7 of a core.

**Cause.** The time of ended threads counted as work after any input, and half a core of work is enough.

**Fix.** It counts only in a spell in which requests keep coming.

**Cost.** A server whose threads end between two looks needs about five requests a second, however busy it is. That is [an open bug](await-fails-for-long-requests-on-new-threads.md).

**Test.** `faults/seeding/await-passes-for-a-timers-threads`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
