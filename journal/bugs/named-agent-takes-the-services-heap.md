# An agent that is named without `heap.so` takes the service's heap (open)

**Found by** a model, as what [an earlier fix](../agents-heap-on-top.md) left. Another model wrote the case.

**Shows as.** In a heap of 32 MB, a service held 30,786 KB where it holds 31,191 under plain `java`, and also with `heap.so`.

**Cause.** Only `heap.so` runs early enough to add the agent's room to the heap.

**Test.** `faults/agent/named-agent-takes-the-services-heap`, an expected failure.
