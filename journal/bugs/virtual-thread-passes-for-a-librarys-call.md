# A virtual thread passed for a library's call

**Found by** a model tester, who read 437bf7a7. The case passed at 74232d59.

**Shows as.** A job calls a native library once, and that call returns. At its exit a virtual thread is reading a child's output. Its seeder then ends at once, with 2 entries in the cache where it would have about 350. That happened in three runs of three, on JDK 25 and 21. If a virtual thread calls `System.exit`, it happened in two of three. With a platform thread, or without the library, all is saved.

**Breaks** the promise that a seeder saves what is hot when it exits. A short job of that kind never finishes a seeding.

**Cause.** `instance/Libraries.areInACall` looks at the top frame of each platform thread that is in native code. A carrier's trace leaves out the frames of its virtual thread. So its top frame is no native method, and passes for a downcall.

**Fix.** It asks the VM which thread a carrier runs, and looks at that one's top frame.

**Cost.** One call of the VM for each thread in native code, at a seeder's exit.

**Test.** `faults/seeder/virtual-thread-passes-for-a-librarys-call`, which failed before.
