# `prepare` waited for a dead service's traffic

**Found by** a model tester.

**Showed as.** `prepare --aot --while` never ended if the service died at its start and the command waited for it.

**Cause.** It waited only for the command.

**Fix.** It waits for either. If the service has failed, the command is ended at once. After any other end of the service, the command has 30 s to give its own status, since it may have stopped the service itself.

**Cost.** A command that works on for over 30 s after the service has ended is stopped.

**Test.** `faults/aot/prepare-waits-for-a-dead-services-traffic`, which failed before the fix.
