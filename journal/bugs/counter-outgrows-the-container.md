# For each report, a measured instance with --counter starts a second JVM whatever room is left, and so passes its memory limit (open)

**Found by** a model tester, at 160ad050.

**B1, B9. Crash.** A warm instance that does not seed is killed in a pod that leaves plain `java` 30 to 39 MiB. The known issues allow it 6 to 21.

**Trigger.** `--counter`, which the manual advises for `savings`, and a measured build. That begins by itself at 100 instances, so a smaller trial passes.

**Cause.** `WorkCount.requests` starts a child JVM in the service's group for each report, from 5 s on. It does not ask `MemoryLimit` for room. The kernel then kills the largest process, which is the service. `docs/savings.md` names the child's size, but no risk.

**Seen.** 3 of 3; the control, without `--counter`, 0 of 3. In a real group of 264 MiB, plain `java` took 225, the control 242, and the instance with `--counter` was killed after 7 s.

**Test.** `faults/seeding/counter-outgrows-the-container`, an expected failure.
