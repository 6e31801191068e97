# A seeder whose C2 stayed busy gave up

**Found by** `lab compare`, at 160ad050: shop with an AOT cache that was trained under load, in 12 of 12 tries.

**Showed as.** "not seeding: this JVM is not supported: C2 does not compile its probe", after a minute.

**Cause.** HotSpot takes from C2's queue the method that has had the highest level, and among those the hottest. The probe had only been interpreted, so it waited for an empty queue. `jcmd Compiler.queue` showed it as the oldest task, number 1,596, while C2 was at 15,778. Most seeders find the queue empty as they boot. An AOT cache is only one way to fill it by then: the test has none.

**Fix.** The probe's method is marked as having had a level above C2's, so it is the next to be taken. No other method is touched. That shop now compiles its probe within 1.5 s of its start.

**Not tried.** A longer wait, as a busy queue need never empty. Making the probe hot, as it would still compete with hotter methods.

**Test.** `faults/seeding/busy-compiler-starves-the-probe`. Without the fix, 1,834 later compiles went first and the seeder gave up.
