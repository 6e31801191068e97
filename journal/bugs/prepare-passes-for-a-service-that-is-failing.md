# `prepare` passed for a service that was failing

**Found by** a model tester.

**Showed as.** A service exited with 3, but its hook outlasted `--while`. `prepare` installed a cache.

**Cause.** Any status was dropped if the process had still been there for our SIGTERM.

**Fix.** Only 0 and the statuses of the signals pass.

**Cost.** A service whose own handler answers SIGTERM with another status now fails `prepare`.

**Test.** `faults/aot/prepare-passes-for-a-service-that-is-failing`.
