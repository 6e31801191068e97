# A rewritten class had a seeder load a class of the JDK

**Found by** CI, in one run of `cluster/bad-code-stays-in-running-instances`.

**Showed as.** `fleetwarm-reader` loaded `TypeNotPresentException`, which runs other agents' transformers on that thread.

**Cause.** Nothing threw it. A seeder compares a method with its original if the loaded class differs from its file, and only then links ASM's `ClassWriter`. The verifier loads each class that this can throw. CI kept no log of which class differed there.

**Fix.** The agent's copy of ASM names `RuntimeException` instead. I linked every class of the agent's jar once, and no other of ASM's or the seeder's loaded a class that a seeder lacks.

**Cost.** None.

**Test.** `faults/agent/rewritten-class-has-a-seeder-load-a-jdk-class`, which failed with the same line before.
