# An agent that retransformed all classes cost the service its shutdown hooks

**Found by** a model tester.

**Showed as.** With `--auto-seed`, beside an agent that wove every loaded class outside the JDK, the JVM exited with 0 before the service's hook had written its data.

**Cause.** Our classes were hidden from transformers only while they were loaded. Woven later, our own hook could not find that agent's helper. It threw as it was started, and the JDK then starts and awaits no further hook.

**Fix.** `heap.so` takes our loader's classes out of each request to retransform.

**Cost.** One call into the VM for each class of such a request. An agent that is named by hand without `heap.so` still has the bug.

**Test.** `faults/agent/retransformer-loses-the-services-hooks`, which we saw fail without the fix.
