# A full heap drops a frame that has a removed object

**Found by** a model, while it tested [the fix for such a frame's trace](trace-lacks-frames-beside-a-removed-object.md). cd585b2e has it too.

**Showed as.** With a full heap, a fresh instance throws past a `catch` and a `finally`, and leaves a lock held. Fresh plain `java` fails before it takes the lock.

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

**Two early designs.** With [another patch](../patches/keep-objects-under-handlers.patch), a seeder refuses code that has a removed object at a call, poll or trap under a handler, in any inlined method. It then compiles that method without escape analysis. The case passes with it on JDK 25 and 21, and the method has shared code. Few entries have such an object.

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

Both were left out at first. The first makes ordinary loops two to nine times slower, and a hand-over would cure only those with 0.8% of the time. The second costs each start a third more, for a bug that hot plain `java` keeps. It would also take entries that `removed-objects-survive-a-failed-copy` waits for.

**Three designs, timed side by side.** `lab compare` ran them in the small shape on a quiet AMD EPYC, with huge pages on both sides and every answer checked. Each figure is one seeder's two starts, in percent of plain `java`'s steady speed.

| Seeders | Payments | Routes | Documents | Mean of the three |
| --- | --- | --- | --- | --- |
| As before | 105, 102, 102, 99, 105, 105 | 110, 109, 111 | 97, 98, 94 | 103.2 |
| Keep each object that is alive in or around a method with a handler ([patch](../patches/keep-objects-near-handlers.patch)) | 98, 103, 98, 100, 102, 99 | 106, 106, 110 | 96, 100, 92 | 101.2 |
| `-XX:-EliminateAllocations` | 98, 103, 98, 101, 101, 100 | 106, 102, 106 | 95, 100, 101 | 101.0 |

The median start of payments lost 2.9, 3.0 and 3.2 s. An earlier run of these is void: it had too many JVMs for its machine, and most rows did not end in time.

We chose the second design first, expecting the third to cost far more. A model tester broke it within minutes: a helper with no handler makes an object, takes a lock and meets a trap. Any work between the removed `new` and the trap is left half done, with or without a handler.

**Fix.** `record/KeptObjects` lets C2 remove only an object that is alive at no call, poll or trap, and capture refuses any code that would have to make one. It is a hook, and not the flag. With the flag off, the VM no longer makes the removed objects of code that a chosen instance had compiled before. `install/RemovedObjects`, which made such objects ahead of a failed copy, is deleted.

**Cost.** The third row. The fix itself removes a few more objects than that flag, and was not timed. Loops such as those above run several times slower until they are handed over, and a service with much such code will lose more than these samples. An instance's own C2 still removes objects, as hot plain `java`'s does.

**Not tried.** A reserve that only a rebuild may use. It would cost no speed, but needs a lock in every slow allocation of each collector, and a deep enough stack still has more removed objects than any reserve holds.

**Test.** `faults/claims/full-heap-drops-a-frame-with-a-removed-object`, `full-heap-drops-a-frame-at-a-trap` and `full-heap-drops-a-frame-without-a-handler`. Each failed without the fix.
