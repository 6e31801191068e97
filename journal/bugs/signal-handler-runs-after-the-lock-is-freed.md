# A seeder that had ended ran a signal's handler after it had freed its locks

**Found by** a model tester, on [the fix that frees them](ended-seeder-keeps-its-locks.md).

**Showed as.** A service saved its state on `SIGHUP` and `SIGTERM`. Its seeder ended, and a successor took the lock and wrote. A signal to the old process then overwrote that. Plain `java` is gone by then, and f2149ea4 still held the lock.

**Cause.** The thread that dispatches signals is not suspended, since a signal shortens the seeder's wait. It starts a new thread for each handler, which ran until the next look, for up to 100 ms.

**Fix.** Where plain `java` would halt, `Signals` begins to give the JDK a signal with no handler. The arrival is still noted, so the wait is shortened as before.

**Left.** The dispatcher may have found a handler just before that, and be held up until the threads stand still. We did not try that race.

**Cost.** None that we know of.

**Test.** `faults/seeder/signal-handler-runs-after-the-lock-is-freed`, which we saw fail without the fix.
