# A stalled log held a seeder's exit

**Found by** a model tester.

**Showed as.** With a full pipe as standard error, a seeder stayed for eleven minutes after SIGTERM.

**Cause.** The gate's thread wrote its lines itself, and only it could shorten the exit's wait.

**Fix.** `Log` writes on a thread of its own, for which a caller waits at most a second. So a stalled log cannot keep the gate from a revocation either. The exit's hook now looks for a signal itself.

**Cost.** Lines that find 64 KB waiting are lost. If the system gives no thread, the caller still writes itself.

**Test.** `faults/seeder/stalled-log-holds-a-seeders-exit`.
