# Five more allocations lost their frames

**Found by** a model.

**Showed as.** An `OutOfMemoryError` from `clone`, `copyOfRange`, `Array.newInstance`, `concat` or a builder lacked its top frames.

**Cause.** As [for `Arrays.copyOf`](full-heap-trace-lacks-its-frames.md).

**Fix.** The same.

**Cost.** That entry has it.

**Test.** `faults/claims/failed-allocations-keep-their-frames`, which we saw fail without the fix.
