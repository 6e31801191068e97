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

## One step, prepared early

The service works on until the last thread stands, and each step before that can wait for a safepoint. So [all slow steps are done at the seeder's start](bugs/busy-daemons-stop-one-by-one.md), and one handshake stops all threads.

| Design | Verdict |
| --- | --- |
| Start the JDK's `StackWalker` early, for the status | It reads a setting once, and would leave method handles in the seeder that no instance has. Not built. |
| Suspend first, and find the status afterwards | The deadline needs the status, and without it a suspended thread's lock could hang the exit. Not built. |
| A closure of our own that each thread runs, with no waiting | HotSpot gives a monitor back only for a thread that it knows as suspended. Others would stop with the lock that they had waited for. Not built. |
| Hold the `Cleaner`'s lock during the handshake | A virtual thread that is next in line would never take it, and our threads would not be woken. Not built. |

## What is left to the deadline

Whatever else hangs is ended by `ExitDeadline`, a bare thread that calls `_exit`. The exit's hook puts it off by 10 s while it runs, and the halt gets 60 s. An archive of classes or a library's `atexit` that takes longer is cut short.

It needs the status. That of `System.exit` is on the stack. After `main` it is in a register of the `java` command, which takes it from whether `main` threw. The first guess was the count of uncaught exceptions, but that does not say which thread died. `MainThread` sees the exception as the command detaches the thread.

If the status is unknown, or the heap is too full for the deadline, the seeder waits no longer than any instance, and its last entries are lost. Before, the service ran on for minutes.

The deadline starts only after the service's hooks and the agents' last events, which plain `java` waits for without limit too.

## What a suspension does not stop

A model tester ran real libraries in a seeder, and found five bugs with one cause: the process outlives the service. SQLite [committed a statement](bugs/ended-seeder-finishes-a-native-call.md), Redis [handed a job to a suspended thread](bugs/ended-seeder-keeps-its-connections.md), JNA [ran callbacks](bugs/ended-seeder-runs-callbacks.md), [a timer fired](bugs/ended-seeder-wakes-a-native-timer.md), and [locks stayed](bugs/ended-seeder-with-a-library-keeps-its-locks.md).

| Option | Verdict |
| --- | --- |
| Delete the work at the exit | It would end the cause. But a short job compiles nearly all its code there, and would never seed. Not built. |
| End at once if the service has called any library | The same for every job with zstd or SQLite. Not built. |
| Park foreign threads in a signal's handler | One may hold `malloc`'s lock, and a destructor may join it. Not built. |
| End at once only while a thread is inside a library, and close all else | Chosen. |

The first version had three bugs of its own, which two other testers found within half an hour. A barred thread [was never let go](bugs/library-cannot-join-its-thread-after-a-seeders-exit.md), a carrier [passed for a library's call](bugs/virtual-thread-passes-for-a-librarys-call.md), and a library's [last flush was lost](bugs/ended-seeder-cuts-off-a-librarys-destructor.md). Each step towards looking ended is another mechanism. If more such bugs come, the first option deserves a trial, with a next run that goes on from the saved profiles.
