# A fault in a mapped file escapes a broad handler (open)

**Found by** a model tester. e0f0cbc has it too.

**Shows as.** A read of a truncated mapped file inside `catch (Throwable e)` ends a fresh instance. Plain `java` catches it until C2 has compiled the method. So it is for `Error` and `finally`.

**Cause.** As for [a handler that names the error](mapped-fault-escapes-its-handler.md).

**What failed.** That refusal, for each handler that could catch it. The case then passed, but it was not kept: a seeder of `javac`, which maps no file, refused 48 of 1,870 methods in place of none.
The VM marks code for any access by `Unsafe`, also to the heap, and a direct buffer's own accessors have a `finally`. So no code that inlines one of them could be shared.

A poll after each access did not pass the case, and a call for each was too slow. [The other case's entry](mapped-fault-comes-after-later-stores.md) has both, and what is left to try.

**Test.** `faults/claims/mapped-fault-escapes-a-broad-handler`, which is expected to fail.
