# failed-allocations-keep-their-frames (open)

**Found by** a model.

**Shows as.** An OutOfMemoryError lacks its top frames wherever C2 made an allocation of a call. A JVM gives only its first four a trace.

Five more ways to the bug of `full-heap-trace-lacks-its-frames`. [The journal](../../../journal/bugs/full-heap-trace-lacks-its-frames.md) has what was tried.

**Fix.** None yet.

**Test.** `faults/claims/failed-allocations-keep-their-frames`, which is expected to fail.
