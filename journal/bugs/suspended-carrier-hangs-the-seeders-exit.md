# A suspended carrier hung a seeder's exit

**Found by** a model tester.

**Showed as.** Beside a profiler, a seeder with busy virtual threads needed SIGKILL.

**Cause.** The profiler's last call waited for a carrier that was suspended while it switched threads.

**Fix.** Agents get their last events before any thread is suspended. [The design](../a-seeders-exit.md) has more.

**Cost.** None beyond [that fix's](agents-lock-hangs-the-seeders-exit.md).

**Test.** `faults/seeder/suspended-carrier-hangs-the-seeders-exit`.
