# A fault in a mapped file escaped a broad handler

**Found by** a model tester. e0f0cbc has it too.

**Showed as.** A read of a truncated mapped file inside `catch (Throwable e)` ended a fresh instance. So it was for `Error` and `finally`.

**Cause.** As for [a handler that names the error](mapped-fault-escapes-its-handler.md).

**Fix.** [Such code stays out once a file is mapped](mapped-fault-comes-after-later-stores.md).

**What failed.** Refusing code for each handler that could catch the error. A seeder of `javac`, which maps no file, refused 48 of 1,870 methods, and a direct buffer's own accessors have a `finally`.

**Cost.** That entry has it.

**Test.** `faults/claims/mapped-fault-escapes-a-broad-handler`, which we saw fail without the fix.
