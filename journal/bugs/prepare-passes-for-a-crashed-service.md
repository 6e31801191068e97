# `prepare` passed for a crashed service

**Found by** a model tester.

**Showed as.** With `--while`, a service whose `main` threw gave the status 0 and an installed file.

**Cause.** The service's status was dropped, as it is usually that of our own SIGTERM.

**Fix.** The status counts if the service ended before that signal, unless it is that of SIGTERM or SIGINT, which the command may have sent.

**Cost.** None.

**Test.** `faults/aot/prepare-passes-for-a-crashed-service`.
