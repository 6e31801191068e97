# `heap.so` named twice crashed the start

**Found by** a model tester.

**Showed as.** SIGSEGV before `main`, in a child JVM that copied its parent's options, or with two ways in at once.

**Cause.** The second `Agent_OnLoad` searched a table of natives for a function that the first had replaced, and the search had no end.

**Fix.** The search ends with the table, whose size the symbol gives. If a function is absent, that call takes no notes and the first one's stay. The JVM's own state decides, so it also holds for two installations' copies, which share no variable.

**Cost.** None.

**Test.** `faults/launcher/heap-library-named-twice-crashes-the-start`.
