# JDK classes that the agent loaded stayed unwoven

**Found by** a model tester, at 6e1f1ba. No release had it.

**Showed as.** Beside OpenTelemetry's agent, a task on a virtual thread lost its request's context.

**Cause.** That commit hid our threads from all transformers. A check loaded the JDK's executor there, and the agent's own code loaded about 50 more classes.

**Fix.** Beside another agent a check loads nothing, and only the definition of our own classes is hidden.

**Test.** `faults/agent/weaver-misses-jdk-class-of-the-agents`: a transformer from `premain` must see every JDK class that is loaded after it.
