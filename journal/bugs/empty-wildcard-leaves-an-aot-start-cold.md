# An empty wildcard leaves an AOT start cold

**Found by** a model tester.

**Showed as.** `prepare` passed, and the JVM refused the file at each start.

**Cause.** The maker's class path ended at any wildcard, and so had a folder with files.

**Fix.** It ends at the last real jar, by the rule of `AotSources`.

**Cost.** None. The case failed before the fix.

**Test.** `faults/aot/empty-wildcard-leaves-an-aot-start-cold`.
