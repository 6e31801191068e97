# `prepare` failed for options that `java` takes

**Found by** a model tester.

**Showed as.** No cache was made with `AggressiveHeap`, or with an ignored flag of an old collector.

**Cause.** The first went to the maker, which has a collector of its own. The second went to the JVM that is asked for the layout, which was not told to ignore it.

**Fix.** The first counts as an option of the layout, and that JVM ignores flags that it does not know.

**Cost.** None.

**Test.** `faults/aot/prepare-fails-for-options-that-java-takes`.
