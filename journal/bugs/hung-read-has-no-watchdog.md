# A read that hung at the start or in the scrubber had no watchdog

**Found by** a model developer, from a tester's lead.

**Showed as.** A node whose first read of a table hung never listened and never exited. If the scrubber's read hung, the node ran on with no upkeep, so it would free no room after a `retire`.

**Cause.** The watchdog began once the store was open, and knew nothing of the scrubber.

**Fix.** It begins first, and ends the process itself. Opening the store is watched, and each table that the scrubber reads counts as one wait.

**Cost.** At first, a disk too slow to open the store within a minute [started no node](slow-disk-never-opens.md).

**Test.** `faults/disk/hung-read-has-no-watchdog`.
