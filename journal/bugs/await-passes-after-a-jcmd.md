# `await` passed for an idle seeder after a `jcmd`

**Found by** a model tester, trying to break an attempt at [servers on a Unix socket](await-fails-on-a-unix-socket.md). No release has it.

**Showed as.** A seeder whose housekeeping started threads and logged reached 95% without a request.

**Cause.** The socket on which the JVM listens for `jcmd` passed for the service's.

**Fix.** That attempt was taken out, so its bug is open again.

**Test.** `faults/seeding/await-passes-after-a-jcmd`. Its verdict rests on the clock, so it is only reported.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
