# Under ZGC, a start with an AOT cache printed errors

**Found by** a model tester.

**Showed as.** Each start printed two errors about a cache that it then used.

**Cause.** Once an archive is named, the JVM logs an error for each part that it does without. The launcher turned that log on, as the only word of a refused cache.

**Fix.** The log is off. The launcher checks what the JVM would, and a JVM that still refuses a cache now keeps the JDK's archive, and so its build.

**Cost.** A refusal that the launcher does not foresee is silent.

**Test.** `faults/aot/aot-under-zgc-prints-errors`, which failed without the fix.
