# The agent's start broke every lambda of the service

**Found by** a model tester, whose script was lost. The case was written again from its name, and fails so at e0f0cbc.

**Showed as.** `ClassCircularityError` for a class of `InnerClassLambdaMetafactory`, at the service's first lambda.

**Cause.** The gate's thread was the first to load that class, and did so through the service's transformer, which used a lambda itself. The VM
remembers a failed resolution for good.

**Fix.** [The JDK's classes that we need are loaded before `main`](agent-start-deadlocks-with-a-transformer.md).

**Test.** `faults/agent/agent-start-breaks-all-lambdas`.
