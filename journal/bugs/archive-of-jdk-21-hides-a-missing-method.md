# With an archive on JDK 21, a call of a missing method returned a value

**Found by** the fuzzer, once it had archives, in seeds 210,059, 220,046 and 220,077.

**Showed as.** A plugin was built against an older interface, and has no method for one of today's. The interpreter throws an `AbstractMethodError`. Shared code ran another method of the receiver, from its first calls.

**Cause.** A dynamic archive sorts each class's methods anew by the addresses of their names, and fills the tables for interfaces again. JDK 21 does not clear the place of a missing method, so it keeps whichever method had that place before. Both compilers read that table when they bet on a sole method. We inferred this from runs and from memory of the source: it shows only if the order changes, as when a name of the JDK's (`size`) lies above a name of the service's (`bonus`). That depends on where `malloc` finds room, which is why five small programs did not show it. With `MALLOC_ARENA_MAX=1` while the archive is made, it shows each time. JDK 25 does not have it.

**Fix.** A seeder refuses code that bets on a method with another name or descriptor than the call's.

**Left.** Plain `java` 21 has the fault once its own compilers take the method, and so has an instance. So the fuzzer still reports those seeds for the JVMs whose own compilers run. To clear the table would make an instance differ from plain `java`'s interpreter, which reads it too once the call has had a sound receiver. For that reason the opposite remains too: in seed 430,122 the interpreter runs the wrong method, and shared code throws the right error.

**Cost.** Two comparisons for each such bet in a seeder. None in an instance.

**Test.** `faults/claims/archive-of-jdk-21-hides-a-missing-method`, which we saw fail on JDK 21 without the fix.
