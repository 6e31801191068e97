# `await` failed for a server with a thread for each request

**Found by** a model tester. It came with the fix for [timers on an event loop](await-passes-for-timer-on-event-loop.md).

**Showed as.** Under 200 short connections a second the seeded share stayed at 0%.

**Cause.** A look saw only the threads and sockets that existed at that moment.

**Fix.** Connections that come and go between two looks count as input, as that file describes.

**Cost.** None more.

**Test.** `faults/seeding/await-fails-for-a-thread-per-request`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
