# `await` passed for a seeder that crashed at its start

**Found by** a model tester, at e0f0cbc.

**Showed as.** `main` threw in its first line, and `await` said "seeded, 100%".

**Cause.** Every exit without a signal counted as the end of a batch program.

**Fix.** An exit counts so only if its status is known to be 0, C2 has compiled code of the service's or the service has served, and the last compiles came to
an end. `ExitHook` reads the status off the stack of the thread that exits. `Ending` finds an uncaught exception by the interpreter's count of calls of the
JDK's dispatcher. Any other exit reports the measured share.

**Cost.** A batch program reports only its measured share if it ends without `System.exit` after any thread died of an exception.

**Not taken.** A handler for uncaught exceptions shows to the service, which may replace it. A hook in the VM goes in too late for a `main` that fails at once.

**Test.** `faults/seeding/await-passes-for-crashed-seeder`, and `faults/seeding/await-follows-the-exit-status` for six ways to end.
