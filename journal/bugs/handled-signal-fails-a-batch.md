# A harmless signal failed a batch job

**Found by** a model tester.

**Showed as.** A job that had handled SIGWINCH exited with 0, and `await` failed.

**Cause.** Only a count of the JDK's dispatches told of signals, so each counted as a request to stop.

**Fix.** `Signals` notes each signal's number. Those that end no process by default do not count. SIGHUP and SIGUSR1 still do, since schedulers use them to stop a job. To go by the table of handlers would have missed a handler that was put back. The case failed before the fix.

**Cost.** One more class before `main`, in a JVM that may seed.

**Test.** `faults/seeding/handled-signal-fails-a-batch`.
