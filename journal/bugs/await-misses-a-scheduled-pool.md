# `await` failed for a server on a scheduled pool

**Found by** a model tester, trying to break the fix for [a neighbour's connections](await-passes-for-a-neighbours-connections.md). No release has it.

**Showed as.** The JDK's `HttpServer` on a scheduled pool stayed at 0% under short connections.

**Cause.** What a timer's thread read was no sign of a connection.

**Fix.** Those reads count again.

**Test.** `faults/seeding/await-misses-a-scheduled-pool`. Its verdict rests on the clock, so it is only reported.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
