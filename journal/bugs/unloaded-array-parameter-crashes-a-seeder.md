# An array parameter of an unloaded class crashed a seeder

**Found by** a model tester.

**Showed as.** SIGSEGV on C2's thread.

**Cause.** [The same hook](late-parameter-class-crashes.md). C2 asked the unloaded class of the elements for its subclasses.

**Fix.** The hook is gone.

**Cost.** As for that bug.

**Test.** `faults/seeder/unloaded-array-parameter-crashes-a-seeder`.
