# A copied agent did not tell `await`

**Found by** a model, while it read the launcher. The tabs were a lead of a model tester.

**Showed as.** From an init container's copy, a seeder that ran as plain `java` let `await` time out. A key with tabs had its plain starts counted for no service.

**Cause.** The teller's jar is not copied. And the launcher split a key's line at spaces only.

**Fix.** The teller also finds its classes in the agent's jar, and any white space splits the line.

**Cost.** None.

**Test.** `faults/launcher/copied-agent-does-not-tell-await`, which failed before the fix.
