# A key's pipe without a writer blocked the exit

**Found by** a model tester.

**Showed as.** `run`, and `java --stats`, did their work and then hung, even after SIGTERM.

**Cause.** The exit read the key if no other thread had, and so waited for the pipe.

**Fix.** The exit reads only a regular file. A pipe that has given nothing counts as no key.

**Cost.** Such an exit still waits for the thread that reads: half a second on the small runtime, and 150 ms on the stock JVM, where a seeder waits as long as at any exit. No line names the silent pipe.

**Test.** `faults/keys/silent-key-pipe-blocks-the-exit`, which failed without the fix.
