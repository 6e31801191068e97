# A stopped virtual thread stalled a seeder's exit

**Found by** a model tester, with virtual threads that open files and inflaters. It took about one exit in ten.

**Showed as.** A seeder on JDK 25 exited 10 s late, with neither its last entries nor its statistics.

**Cause.** A thread that leaves a monitor wakes one waiter, which later wakes the next. That one was a virtual thread, whose carriers [stood still](../a-seeders-exit.md). The `Cleaner`'s lock was free, but our threads slept behind it.

**Fix.** Each look at the threads wakes those of ours that wait for a monitor, so that they try again.

**Cost.** None. Such a wait can last until the next look, 0.1 s later.

**Test.** `faults/seeder/virtual-thread-in-line-stalls-the-seeders-exit`, which we saw fail without the fix.
