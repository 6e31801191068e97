# Reading a list of runs loaded the JDK's classes

**Found by** the checks.

**Showed as.** An agent's thread loaded `ObjectMethods`.

**Cause.** The room that a status keeps for unseeded cohorts was found by a record's `equals`.

**Fix.** It compares by identity.

**Cost.** None.

**Test.** `faults/cluster/bad-code-stays-in-running-instances`, which failed before the fix.
