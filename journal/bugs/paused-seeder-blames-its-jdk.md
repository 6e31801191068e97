# A seeder that was paused during its probe blamed its JDK

**Found by** reading for other cases of [the busy compiler](busy-compiler-starves-the-probe.md).

**Showed as.** "not seeding: this JVM is not supported: C2 does not compile its probe". Six instances were stopped for 62 s, from 20 to 300 ms after they were chosen, and the one at 150 ms said that.

**Cause.** The probe had a minute by the clock. By reading, one long compile under a low CPU limit would use that up too.

**Fix.** Only tries that have failed count, and each for 200 ms at most. A probe that is in C2's queue has not failed.

**Test.** `PatienceTest`. None of the same six instances gave up with the fix. That run takes 75 s and can miss the moment, so it is no case.

**Cost.** A seeder whose C2 hangs for good before the probe now keeps its place, as it does if C2 hangs later.
