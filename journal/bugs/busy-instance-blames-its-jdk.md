# An instance that is chosen to seed while C2 has a long queue gives up after a minute, and says that its JDK is not supported

**Found by** a model tester, at 160ad050.

D4, J13, J40; cold, with a false cause. A chosen instance whose C2 queue stays long for a minute gives up for good: "this JVM is not supported: C2 does not compile its probe. Use one of the JDKs that docs/jdks.md lists". Its JDK is listed. Only a new start replaces it, so a running fleet's build stays unseeded.

Trigger: traffic on few cores. Here a serving instance replaces seeders that were stopped. A fresh first instance of Helidon beside Elastic's APM agent on JDK 21 did it too, on busy cores.

Cause: `seeder/Probe.compile` waits 60 s for a task in C2's ordinary queue. HotSpot takes the fastest-running method first, and the probe's never runs. With `QUEUE=1`, `jcmd` shows it still among 317 tasks.

It showed in 2 of 2 runs, control 0 of 2.

**Fix.** The probe [goes first in C2's queue](busy-compiler-starves-the-probe.md).

**Test.** `faults/seeder/busy-instance-blames-its-jdk`, which passes with that fix on JDK 25 and 21.
