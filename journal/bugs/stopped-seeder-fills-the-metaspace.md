# A seeder that had stopped filled the metaspace

**Found by** a model tester.

**Showed as.** The service died of an `OutOfMemoryError` with a limit that plain `java` keeps.

**Cause.** The seeder went on profiling each method from its first call, but no longer raised the limit.

**Fix.** Every end of the reader's thread brings back the JVM's own rules for profiles.

**Limit.** With `--seed`, the profiles that the JVM makes by its own rules stay wider, and only the 8 MB of added room cover that.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeder/stopped-seeder-fills-the-metaspace`.
