# `await` failed for Jetty under traffic

**Found by** a model tester, in [an earlier fix](await-passes-for-idle-seeder.md).

**Showed as.** A seeder with 500 requests a second over kept connections stayed at 0%.

**Cause.** Light work counted only in a thread that was awake at every look. Jetty's threads take turns to select, and park in between.

**Fix.** Each look must find threads awake that had enough work in that spell. They need not be the same.

**Cost.** Several timers that between them are awake at every look count as work.

**Test.** `faults/seeding/await-fails-for-jetty-under-traffic`, `TrafficTest`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
