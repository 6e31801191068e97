# `revoke` missed a plain start from an AOT cache

**Found by** a model tester.

**Showed as.** A JVM without C2, or a seeder that a purge had stopped, ran from a revoked AOT cache. `revoke` said "0 of 0", and the folder kept the file.

**Cause.** The JVM followed the file only while it shared code.

**Fix.** It follows the file from a node's first answer until its exit.

**Cost.** Such a JVM keeps one thread and one connection.

**Test.** `faults/aot/revoke-misses-a-plain-start-from-an-aot-cache`, which failed without the fix.
