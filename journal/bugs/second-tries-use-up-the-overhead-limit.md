# Our collections cost the service an allocation that had room

**Found by** `faults/claims/full-heap-skips-a-finally`, which failed once in about 47 tries, and in 2 of 41 on three busy cores.

**Showed as.** A `catch` for an `OutOfMemoryError` dropped the service's data, and then threw a second one as it resolved a literal, with 1 MB of the heap in use.

**Cause.** G1 refuses an allocation after five futile collections in a row. The service's one failure took three: [the unreported try](full-heap-trace-lacks-its-frames.md), the search for [room for removed objects](trace-lacks-frames-beside-a-removed-object.md), and the reported try. The client's threads added four, as [the first fix](agent-uses-up-the-overhead-limit.md) lifted the limit only once the gate's thread had met the full heap.

**Wrong guesses.** The rebuilt objects, and the deoptimization in the handler. `-Xlog:gc` of a failed try named the limit.

**Fix.** `OverheadLimit` wraps the VM's operation that collects for an allocation. It lifts the limit if a thread of ours asks, or if a second try has been announced. The gate's lifting by the clock is gone.

We do not lift it for the first, unreported try. That is the service's own, and such allocations are so common that a service that thrashes would never get the limit's error.

**Cost.** A service that thrashes gets that error a few collections later.

**Left.** Until a node has first answered there is no hook, so a failure of the thread that asks the nodes counts.

**Test.** `faults/agent/second-tries-use-up-the-overhead-limit`, which we saw fail without the fix, and `agent-uses-up-the-overhead-limit` for our threads.
