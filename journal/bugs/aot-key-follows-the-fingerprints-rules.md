# Aot key follows the fingerprints rules

**Guards against.** The AOT key's sum is not SHA-256, or it passes a file that the JVM refuses, or one beside an agent's extension.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](../aot-key.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/aot/aot-key-follows-the-fingerprints-rules`.
