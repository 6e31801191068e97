# stalled-node-ends-a-silent-instance

Another model tester found [this bug](paused-node-takes-frozen-instances-for-ended.md) too. `faults/client/stalled-node-ends-a-silent-instance` is that tester's case, and failed for it without the fix.
