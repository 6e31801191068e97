# An agent that wraps native methods broke ours

**Found by** a model tester, as a lead from reading, and then shown at e0f0cbc.

**Showed as.** `UnsatisfiedLinkError` on the gate's thread, and a cold start. The agent had also written a word behind a method that was no longer native.

**Cause.** `Native` binds its methods by hand, and a transformer had renamed them and put wrappers in their place.

**Fix.** [No transformer sees a class of ours](agent-start-deadlocks-with-a-transformer.md). `Native` also refuses to bind a method that is not native.

**Test.** `faults/agent/native-wrapper-breaks-the-agent`.
