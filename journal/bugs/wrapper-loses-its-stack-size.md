# A wrapper script lost its `-Xss`

**Found by** a model tester.

**Showed as.** Behind a script that adds `-Xss64m`, threads had 2 MB and overflowed.

**Cause.** The launcher did not see a script's options, and its own outranked them.

**Fix.** It asks the JVM behind a shim for its options, as it did for a linked runtime. So all its other checks see them too.

**Cost.** One more JVM behind a shim, which stops before it has a heap.

**Test.** `faults/launcher/wrapper-loses-its-stack-size`.
