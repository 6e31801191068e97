# A seeder's exit

A seeder compiles and saves after the service's hooks, and the service must do no work meanwhile. Suspending its threads hung the JVM in three ways, and missed a thread in a fourth.

## Options

| Design | Verdict |
| --- | --- |
| No work at the exit | Sound, but a batch job or a short seeder would never be seeded. Not built. |
| Resume all threads before the halt | Each sleeper wakes at once, and [a watchdog changed the status](bugs/watchdog-wakes-after-the-seeders-exit.md) when that was done for one thread. |
| Suspend only at safe places | A native agent's lock cannot be seen. Not built. |
| Keep plain `java`'s order | Chosen. |

Plain `java` also stops all threads for good, at its last safepoint. That is safe because it first does all that may wait for them: the agents' `VMDeath` and `Agent_OnUnload`. `LastHook` now makes those two calls itself, and only then suspends.

Our own threads still need collections. So the loop that lets threads out of critical regions allocates nothing.

## What is left to the deadline

Whatever else hangs is ended by `ExitDeadline`, a bare thread that calls `_exit`. The exit's hook puts it off by 10 s while it runs, and the halt gets 60 s. An archive of classes or a library's `atexit` that takes longer is cut short.

It needs the status. That of `System.exit` is on the stack. After `main` it is in a register of the `java` command, which takes it from whether `main` threw. The first guess was the count of uncaught exceptions, but that does not say which thread died. `MainThread` sees the exception as the command detaches the thread.

If the status is unknown, or the heap is too full to begin, the seeder waits no longer than any instance, and its last entries are lost. Before, the service ran on for minutes.

The deadline starts only after the service's hooks and the agents' last events, which plain `java` waits for without limit too.
