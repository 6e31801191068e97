# A full heap drops a frame that has a removed object (open)

**Found by** a model, while it tested [the fix for such a frame's trace](trace-lacks-frames-beside-a-removed-object.md). cd585b2e has it too.

**Shows as.** With a full heap, a fresh instance throws past a `catch` and a `finally`, and leaves a lock held. Fresh plain `java` fails before it takes the lock.

**Cause.** No exception reached that handler in the seeder, so C2 left it to the interpreter. That needs the objects that C2 has removed. If the heap has no room for them, HotSpot drops the frame with its handlers. Any other way out of the code, such as a branch that the seeder never took, can do the same.

**Tried.** A model tester built [a reserve](../patches/reserve-for-removed-objects.patch): an array of 600 KB that is freed when those objects find no room. Its program fills a heap of 24 MB, and then calls such a method. The table counts the runs, of three, that left a lock held.

| | One thread | It fills the heap again, and calls a second method | Four threads |
| --- | --- | --- | --- |
| Fresh plain `java`, G1 | 0 | 0 | |
| Hot plain `java`, G1 | 3 | 3 | |
| An instance, G1 | 3 | 3 | 3 |
| With the reserve, G1 | 0 | 2 | 0 |
| With the reserve, Serial | 0 | 1 | 1 |

With four threads, plain `java` mostly failed in the program's own `main`, so those runs say nothing.

The reserve makes the bug rarer, and does not close it: any allocation can take the freed room. Under G1 it would cost every service a region, which in a large heap is all the room that is added for the agent. So it was left out. Its first form crashed the JVM, since a function of JNI frees the handles of a deoptimization that is under way.

Hot plain `java` with `-XX:-ProfileExceptionHandlers`, which compiles every handler, held no lock in three runs of one thread. We did not give seeders that flag. It closes only one way out of the code, and an object that a cold handler passes to a call could no longer be removed.

**What closes it.** With [another patch](../patches/keep-objects-under-handlers.patch), a seeder refuses code that has a removed object at a call, poll or trap under a handler, in any inlined method. It then compiles that method without escape analysis. The case passes with it on JDK 25 and 21, and the method has shared code. Few entries have such an object.

| One seeder each, JDK 25 | Methods with an entry | With a removed object | With one under a handler |
| --- | --- | --- | --- |
| Payments | 6,644 | 279 | 71, or 1.1% |
| Shop, stopped after two minutes | 2,838 | 80 | 17, or 0.6% |
| Routes | 2,961 | 93 | 6, or 0.2% |

But those few are hot. In payments they include H2's `Command.executeQuery`, Jdbi's `SqlStatement.internalExecute` and the validator's loops.

[A second patch](../patches/refuse-objects-under-handlers.patch), of 33 lines, only refuses such code. The instance's own compilers then treat the method as plain `java`'s do, so the bug shows only once it is hot. The case's program held no lock with it, on JDK 25.

These are nanoseconds for a loop of eight turns inside a `try`, in three alternating runs on a busy machine. Nothing had been handed over yet. The second patch was timed later, beside plain runs of 5.1 to 6.0, 27 to 29 and 7.5 to 10 ns.

| The loop | Plain `java` | Shared code | Without escape analysis | Refused, and then hot |
| --- | --- | --- | --- | --- |
| Over a list | 3.4, 3.3, 3.8 | 3.9, 3.5, 3.3 | 11.7, 6.6, 7.1 | 4.7, 3.9, 6.3 |
| Over a map, under a lock | 22, 21, 23 | 24, 22, 22 | 41, 28, 29 | 27, 24, 30 |
| With an `Optional` of a record | 6.3, 5.8, 6.6 | 8.0, 6.0, 6.2 | 79, 53, 53 | 7.9, 7.3, 10.4 |

Neither patch applied to a loop with boxes or one with a plain record, whose objects were alive at no call or trap.

| Payments on one core, one seeder and three starts | Lost capacity | Steady speed |
| --- | --- | --- |
| Plain `java` | 14.6 s | 100% |
| Shared code | 2.75 s | 102% (98 to 105) |
| With such code refused | 3.71 s | 97% (96 to 98) |

Both were left out. The first makes ordinary loops two to nine times slower, and a hand-over would cure only those with 0.8% of the time. The second costs each start a third more, for a bug that hot plain `java` keeps. It would also take entries that `removed-objects-survive-a-failed-copy` waits for.

**Not tried.** Letting only a rebuild allocate until the reserve is back, and taking such code out of use meanwhile. That needs a hook and a lock in every slow allocation of each collector. A deep enough stack still has more removed objects than any reserve holds.

**Test.** `faults/claims/full-heap-drops-a-frame-with-a-removed-object`, which is expected to fail.
**Breaks** B1, J1, as plain `java` does once its code is hot. It takes a service that goes on after its heap was wholly full.
