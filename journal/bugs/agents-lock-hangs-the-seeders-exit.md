# A native agent's lock hung a seeder's exit

**Found by** a model tester.

**Showed as.** The seeder needed SIGKILL.

**Cause.** A thread was suspended with the agent's lock, which the agent's last event then waited for.

**Fix.** Agents get their last events before any thread is suspended. [The design](../a-seeders-exit.md) has more.

**Cost.** An agent does not see the seeder's last work.

**Test.** `faults/seeder/agents-lock-hangs-the-seeders-exit`.
