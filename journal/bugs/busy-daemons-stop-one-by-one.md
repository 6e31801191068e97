# A seeder's exit stopped its threads late, and one by one

**Found by** `faults/seeder/thread-monitor-works-on-after-exit`, which failed once on a busy machine. Its daemons had run for over a second in three of four earlier runs that passed.

**Showed as.** Daemons worked on for seconds after `System.exit`.

**Cause.** No thread was let go. The exit took many small steps before the last thread stood, and each could wait for a safepoint or a turn on a core. It walked its stack by reflection, which makes method handles. It loaded and assembled its procedures. It made about four calls into the VM for each thread. And it waited for each running thread to stop before it asked the next, which takes time in the square of their number.

**Fix.** A seeder prepares all that as it starts. The exit reads its status from the VM's own frames, and stops all threads in one handshake. A thread in a critical region stops itself as it leaves, where we used to spin for that moment.

| Last work after `System.exit`, on three busy cores | Plain `java` | Before | After |
| --- | --- | --- | --- |
| 100 spinning daemons, three runs | 650 to 800 ms | 3,837 to 5,250 ms | 450 to 800 ms |
| 4 daemons that dump all threads, four runs | 77 to 210 ms | 108 to 731 ms | 103 to 191 ms |

We did not see the first case fail here, so that it had this cause is inferred from these times.

**Cost.** In a seeder, each end of a critical region makes one more call.

**Left.** The holder of the `Cleaner`'s lock is still let go until the next look, 0.2 ms later.

**Test.** `faults/seeder/busy-daemons-stop-one-by-one`, which we saw fail without the fix. It counts turns on one core, and has no limit in time.

That case once failed before its program had begun to exit: a daemon's line came before `done`. We did not find why over 30 daemons stood still that early. A lock, or a jump in one thread's CPU clock, would each explain it.

Our first cure counted only turns that end after the exit has begun. A second model found that as strict for this bug, but said that it could still fail falsely: the flag was read at the end of a daemon's 50 ms, so an earlier stall still counted. Its unproven suspect for the stall was `Leftovers.giveBack`.

So the daemon now asks the VM whether the others are suspended, and the flag is gone. A stall can no longer pass for a stop. The case fails on cd585b2e in three runs of three. It would miss an exit that stopped threads by other means than suspension.

## The stall before the exit

We ran the old test of turns with no exit, and had it report what the standing threads waited for.

| A daemon's turn | Stalls of over 30 daemons, in a seeder | Under plain `java` |
| --- | --- | --- |
| 50 ms, as in the case | 0 in 23 runs | 0 in 21 |
| 15 ms | 5 in 30 runs | 1 in 30 |

In four of the seeder's five, the threads that still stood waited at one address in `libjvm.so`, which is HotSpot's `MethodCompileQueue_lock`. In the fifth they waited at one other lock, which we did not name. A thread takes that lock to ask for a compile. If its holder loses the one core to 120 busy threads, all that ask meanwhile queue up, and each hand-over waits for a turn. Plain `java`'s one stall was over before we could look. A seeder asks for more compiles, so we infer that it meets this more often. We did not find who held the lock.

So the suspect, `malloc_trim`, was wrong for these stalls, and so was a jump of the clock: the largest was 11 ms. The queue ends by itself, and nothing was changed. That the one failure had this cause is inferred, as it did not repeat with turns of 50 ms.
