# The opcodes of a generated method were published

**Found by** an earlier review (K22).

**Showed as.** A service compiled a secret rule of operators into a class that was named after one of the build's, or in place of one. The method had an entry, and was inlined in its caller's.

**Cause.** A generated or woven method travelled if the build had all its names and literals. Nothing vouched for its opcodes.

**Fix.** A method of such a class travels only if its instructions are those of its file, if the JDK made it for a lambda or a switch, or if `--public` names its class. Any other is called,
never inlined, and compiled by each JVM. The class may still be named.

**Cost.** The methods of CGLIB's and Hibernate's proxies, and those that an agent has woven, start cold. Under an agent that weaves every method, so does the service, unless `--public` names it.
[The samples](../stricter-claims.md#copies-inlining-and-opcodes) still start warm.

**Test.** `faults/secrets/generated-opcodes-are-published`, and `ProvenanceTest`.
