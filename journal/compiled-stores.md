# Seeing a compiled store into a static

**Problem.** A service can guess where a static final lies, and overwrite it through `Unsafe`. Hooks on the native methods saw the interpreter do that. But C1 and C2 make one instruction of such a store, so shared code
kept the old value (`faults/claims/compiled-store-at-a-guessed-offset`). [Four cures](fixed-handles.md#a-compiled-store-at-a-guessed-offset) had been weighed, and none was built.

| Where | What `install/CompiledStores` does | Cost |
| --- | --- | --- |
| A store of the JDK's own, or one at an address | Nothing | |
| C1 | It calls the native method. | A native call for each store, until C2 takes over. That is for good without C2, and was not timed. |
| C2, if the object's type rules out a class | Nothing | |
| C2 otherwise | It adds `instanceof Class`, and a trap that leaves the store to the interpreter. | A load and a comparison |
| C2, where that trap has been met | It calls the native method. | The trap is noted in `sun.misc.Unsafe`'s method, so all untyped stores of that kind pay. |
| Code from before the hooks | It is discarded if one of its classes names the internal `Unsafe`, or if it may call that through a handle. | One walk of the code cache |

The kernel `Jc`, a queue of JCTools, ran at 92% of plain `java` before and at 90 to 93% after, with two and fourteen seeders.

`compiled-stores-of-many-shapes` has six kinds of store, after few and after many calls, before and after the cache has answered. All 24 gave the old value before, and none does now.

**Wrong guess.** We had taken this for too much work, as it seemed to need new nodes in both compilers. But C2 has functions for both halves, `gen_instanceof` and a check that a number is zero. C1 needs only a refusal.

A reviewing model then showed that no hook saw a `float`, in the interpreter either. Each store now counts for all the statics that it overlaps (`store-of-another-width`).

**What no hook sees** is a store that reaches a class from outside it: at a raw address in the heap, or past the end of another object.

**Not built.** The same test could watch boxes and enums. Their fields can also be set by reflection and JNI, and [all folding together](what-folding-is-left.md) is worth under two points.
