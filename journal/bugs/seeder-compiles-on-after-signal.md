# A seeder compiled for two minutes after SIGTERM

**Found by** a model tester, at e0f0cbc.

**Showed as.** It ran on if the service had a handler of its own, or if the exit had begun.

**Cause.** It looked once, for a live thread with the name of a signal's handler.

**Fix.** `Ending` reads the interpreter's count of calls of `Signal.dispatch`, and the exit asks every 100 ms.

**Cost.** Any signal that Java code has handled, however early, ends the last compiles.

**Test.** `faults/seeder/seeder-compiles-on-after-signal`.
