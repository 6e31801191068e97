# A full heap on the agent's thread broke AES for the service

**Found by** a model tester, at e0f0cbc.

**Showed as.** `NoSuchAlgorithmException` for the rest of the process's life, if the heap was nearly full when a node first answered.

**Cause.** The gate's thread was the first to start `AESCrypt`, and a class whose initializer has failed stays broken. About 30 others had the same risk.

**Fix.** `JdkClasses` starts them before `main`. What only some instances need was [mended later](late-jdk-class-deadlocks-with-a-transformer.md).

**Test.** `faults/agent/full-heap-breaks-jdk-class`.
