# A full heap drops a frame that has a removed object (open)

**Found by** a model, while it tested [the fix for such a frame's trace](trace-lacks-frames-beside-a-removed-object.md). cd585b2e has it too.

**Shows as.** With a full heap, a fresh instance throws past a `catch` and a `finally`, and leaves a lock held. Fresh plain `java` fails before it takes the lock.

**Cause.** No exception reached that handler in the seeder, so C2 left it to the interpreter. That needs the objects that C2 has removed. If the heap has no room for them, HotSpot drops the frame with its handlers. Any other way out of the code, such as a branch that the seeder never took, can do the same.

**Not tried.**

- A reserve that is freed when those objects find no room. Under G1 it would take a whole region of each heap, and another thread could get it first.
- Removing no object that is alive under a handler. Each loop over a collection inside a `try` would pay, and so would one whose inlined caller has a `try`.

**Test.** `faults/claims/full-heap-drops-a-frame-with-a-removed-object`, which is expected to fail.
**Breaks** B1, J1, as plain `java` does once its code is hot. It takes a service that goes on after its heap was wholly full.
