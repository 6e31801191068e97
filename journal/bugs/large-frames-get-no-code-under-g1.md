# Under G1, large frames got no code

**Found by** a model tester, in the fix for [parked virtual threads](parked-virtual-thread-overflows-on-large-frames.md). No release had it.

**Showed as.** An instance with platform threads only took no code that claims doubled stacks.

**Cause.** The fix guessed that the first virtual thread initializes `Continuation`. JDK 25 does that at every start.

**Fix.** The claim and the hook go by the initializer of `VirtualThread`.

**Cost.** None.

**Test.** `faults/stack/large-frames-get-no-code-under-g1`.
