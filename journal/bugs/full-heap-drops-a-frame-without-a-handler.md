# A full heap drops a frame that has no handler

**Found by** a model tester, in the review of 44a4b05b, on JDK 25 and 21. 160ad050 has it too.

**Shows as.** One method makes an object and then takes a lock, which its caller releases in a `finally`. With a full heap, plain `java` throws before the lock or not at all. An instance throws after it, so the lock stays held. A second method clears a cache when its callee says that there was no room. An instance throws in place of that. Both went wrong at the first try in each of three runs.

**Cause.** `record/KeptObjects` keeps an object only while a method with a handler is under way in the same compiled frame. But to remove an object moves its `OutOfMemoryError` to the next trap in any method, past whatever that method has done since. See [the bug with a handler](full-heap-drops-a-frame-with-a-removed-object.md).

**Fix.** Shared code now has [no removed object that a frame may need again](full-heap-drops-a-frame-with-a-removed-object.md).

**Test.** `faults/claims/full-heap-drops-a-frame-without-a-handler`, which failed while it was open.
