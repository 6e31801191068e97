# An agent that is named without `heap.so` can be retransformed

**Found by** a model, as what [an earlier fix](retransformer-loses-the-services-hooks.md) left. Another model wrote the case.

**Shows as.** With `--auto-seed`, another agent wove the loaded classes one at a time. The JVM then exited with 0 before the service's hook had written its data. When it wove them all in one call, that call threw `UnsupportedOperationException`, for a change of method modifiers.

**Cause.** Only `heap.so` keeps our classes out of a request to retransform.

**Test.** `faults/agent/named-agent-loses-the-services-hooks`.

**Fix.** Naming the agent by hand was [deleted](../one-way-in.md), and this case with it. `named-agent-changes-the-service` tests what is left.
