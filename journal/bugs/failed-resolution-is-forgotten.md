# Shared code outlived a failed resolution

**Found by** an earlier review (K9); a model tester showed it at e0f0cbc.

**Showed as.** One thread's load of a class hung and then failed, while another's succeeded. Plain `java` then throws at that instruction for good, and shared code ran it.

**Cause.** An install looked for failed entries of the constant pool once.

**Fix.** `Tripwires` hooks the place where the VM records such a failure. If the loader has that class by then, all compiled code is taken out of use and claims are checked anew.
To claim that each entry is resolved would have held back code for every path that a service with a loader of its own has not yet taken.

**Cost.** A reference to an array of a class that is loaded but may not be accessed also discards all code, once. [That class itself](probe-overflows-a-recursion.md), or one that is simply missing, discards none.

**Test.** `faults/claims/failed-resolution-is-forgotten`.
