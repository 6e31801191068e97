# An agent that is named without `heap.so` takes the service's heap

**Found by** a model, as what [an earlier fix](../agents-heap-on-top.md) left. Another model wrote the case.

**Shows as.** In a heap of 32 MB, a service held 30,786 KB where it holds 31,191 under plain `java`, and also with `heap.so`.

**Cause.** Only `heap.so` runs early enough to add the agent's room to the heap.

**Test.** `faults/agent/named-agent-takes-the-services-heap`.

**Fix.** Naming the agent by hand was [deleted](../one-way-in.md), and this case with it. `named-agent-changes-the-service` tests what is left.
