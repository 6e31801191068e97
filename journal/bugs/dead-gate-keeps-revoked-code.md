# Shared code outlived the thread that could revoke it

**Found by** a model tester.

**Showed as.** After an exception on the gate's thread, `revoke` passed and the code ran on.

**Cause.** That thread closed the client, and left the code.

**Fix.** `Comeback` drops all shared code if it ends before the JVM does.

**Cost.** Such an instance compiles for itself.

**Test.** `faults/agent/dead-gate-keeps-revoked-code`.
