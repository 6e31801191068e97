# On JDK 21 with -XX:-UseCompressedClassPointers the agent's AES is wrong, so no node can read it, and it blames the key (open)

**Found by** a model tester, at 160ad050.

J54, J13. Cold for good, with a false cause.

Trigger: JDK 21 with `-XX:-UseCompressedClassPointers`. Seeders save nothing and instances get nothing. Both say that the node "has another fleet key or format version". Run the case with a JDK 21 in `JAVA21_HOME` or `JAVA_HOME`.

Cause, by reading: `wire/StubAes.allocate` writes the count of round keys four bytes before them. The JVM's stub reads it where an `int[]` has its length, which there is eight bytes before the elements. It reads 0, so the cipher is no longer AES-256, and no node can open the requests.

3 of 3, control 0 of 3.

**Test.** `faults/agent/wide-class-pointers-garble-the-cipher`, an expected failure.
