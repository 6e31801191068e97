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

**Not tried.**

- Letting only a rebuild allocate until the reserve is back, and taking such code out of use meanwhile. That needs a hook and a lock in every slow allocation of each collector. A deep enough stack still has more removed objects than any reserve holds.
- Removing no object that is alive under a handler. Each loop over a collection inside a `try` would pay. So would one whose caller has a `try`, if that is inlined.

**Test.** `faults/claims/full-heap-drops-a-frame-with-a-removed-object`, which is expected to fail.
**Breaks** B1, J1, as plain `java` does once its code is hot. It takes a service that goes on after its heap was wholly full.
