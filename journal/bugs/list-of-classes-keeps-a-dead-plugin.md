# A seeder kept a dropped plugin, and the next deploy ran out of heap

**Found by** a model tester.

**Showed as.** A seeder's service replaced a plugin of 80 MB in a heap of 150 MB, and got an `OutOfMemoryError` within 9 s. Plain `java` got through every deploy.

**Cause.** Our threads keep a class loaded while they read it, and a sweep reads all classes, with those that are dead but not yet unloaded. A full collection during that time could not free the plugin. The same holds for each class that an instance pins to check a claim, and for a compile that a seeder has asked for.

**Fix.** `vm/Holds` counts those times. It stands in for the collector's two functions that allocate in the heap and in the metaspace. If one of them fails while there was a hold, the thread waits until none is left, and tries again while new holds wait. The VM reports nothing before that, so `ExitOnOutOfMemoryError` is not set off either. In a seeder each compile counts as a hold.

**What was not built.** A list of weak references, with one class pinned at a time, would only make the window smaller. A sweep needs the hot methods' classes together, and those can be a dead plugin's too.

**Cost.** An allocation that fails for good during a hold takes a second round of collections, and first waits for that hold. It waits for about 10 s at most, as the holder may need one of its locks. An allocation outside a thread's buffer runs a few more instructions. None of this was timed.

**Left.** The holder cannot wait for itself. If its own allocation fails, it gives up as with a full heap, and a seeder stops seeding. That error is not reported, so the service runs on.

**Test.** `faults/seeder/list-of-classes-keeps-a-dead-plugin`, which failed while it was open.
