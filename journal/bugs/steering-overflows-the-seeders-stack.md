# A seeder overflowed its stack while it compiled a method again

**Found by** a model tester, in the rule that [keeps statics private](guarded-final-is-published.md).

**Showed as.** A warm recursive method read a `static final` from a setting. Plain `java` answered every request of 14,000 levels, and a seeder threw `StackOverflowError` for some.

**Cause.** C2's first code folded the private static, so the seeder discarded it and asked for another compile. C1's code was gone by then, so the method ran in the interpreter, whose frames are larger.
The code that C2 had made before the seeder was up was replaced in the same way.

**Fix.** The first code stays in use, and is only labelled with a lower level, so that the VM hears the request. The second code then takes its place as C2's takes C1's.
The VM ignores a request while the method's last compile is still ending, so such a request waits.

**Cost.** None is known. The seeder's tools show the first code as of level 1 until it is replaced.

**Test.** `faults/stack/steering-overflows-the-seeders-stack`.
