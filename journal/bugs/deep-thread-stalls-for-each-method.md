# A deep thread waited for C2 for each method in turn

**Found by** a model reviewer, in [the fix for dropped code](dropped-code-overflows-a-recursion.md).

**Showed as.** A thread with over a quarter of its stack in use queried H2, and went no deeper. After a revoke it slept over 2,000 times, and one request took 3.2 s.

**Cause.** `install/Descents` had a deep thread wait for every method that had lost shared code, whether that recurred or not.

**Fix.** The hook looks at the stack. The thread waits only if the reporting method has eight frames among the newest 64 KB, each 2 KB or more from the next. An interpreted frame holds its method's address, and a compiled one has a return address into the reporting code.

**What failed.** Without that distance the thread slept 103 times in one run and 744 in another, against about 50 for a shallow one. The likely cause is that the unused words of the newest frames keep addresses from earlier reports.

**What was not built.** Marking only possible recursions would mark nearly all methods, since any virtual call may close a cycle. Waiting only when the thread is deeper than at its last wait would let just one method of a cycle wait at a time, because they all report at about the same level.

**Cost.** A deep thread reads up to 64 KB of its stack at each report of such a method, until C2 has compiled it. A recursion with over 8 KB a level no longer waits, and one that has just begun may get one report further.

**Test.** `faults/stack/deep-thread-stalls-for-each-method`, which failed while it was open.
