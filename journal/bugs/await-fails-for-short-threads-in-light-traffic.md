# `await` failed for short threads in light traffic

**Found by** a model tester, as the limit of [an earlier fix](await-fails-for-a-thread-per-request.md).

**Showed as.** A server with a thread for each connection stayed at 0% at twelve requests a second. With a pool it matured.

**Cause.** Only living threads' CPU time counted as work, and those that had done it had ended.

**Fix.** At a look that finds a new thread and input on a socket, the seeder takes the process's CPU time less that of all its living threads. That counts as one more thread, which has read.

**Cost.** One system call for each thread at such a look.

**Test.** `faults/seeding/await-fails-for-short-threads-in-light-traffic`.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
