# `await` passed for health checks over TLS

**Found by** a model tester.

**Showed as.** A seeder that got nothing but a check or two a second reached 85% in ten minutes.

**Cause.** One handshake in a cold JVM costs more than the least work that counts as serving.

**Fix.** Light work counts only if [input keeps coming](await-passes-for-timer-on-event-loop.md), which two checks a second are too few for.

**Cost.** That of the other fix. Five or more checks a second over TLS are traffic.

**Test.** `faults/seeding/await-passes-for-tls-health-checks`, `TrafficTest`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
