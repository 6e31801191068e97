# A seeder with a full heap printed a failed assertion

**Found by** a model developer, once, in a run with a full heap.

**Showed as.** `*** java.lang.instrument ASSERTION FAILED ***` on the service's standard error.

**Cause.** `Instrumentation.getAllLoadedClasses` prints that if there is no room for its array. Ten lines that call it until the heap is full give the same text and line number.

**Fix.** A seeder's threads take the list from the VM themselves, and only get the `OutOfMemoryError`. One call, as the seeder starts, still goes through the JDK.

**Cost.** None.

**Test.** `LoadedClassesTest`.
