# A parked virtual thread overflowed on large frames

**Found by** a model tester.

**Showed as.** "Humongous stack chunk" at a depth that plain `java` always serves.

**Cause.** G1 limits a parked thread's frames to half a region, and nothing doubles that.

**Fix.** Under G1, stacks no longer count as doubled once `VirtualThread` is being initialized. A hook there discards the code with large frames.

**Cost.** A service with virtual threads under G1 compiles those methods for itself, and hands nothing over. It was not timed.

**Test.** `faults/stack/parked-virtual-thread-overflows-on-large-frames`.
