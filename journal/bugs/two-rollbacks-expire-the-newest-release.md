# Two rollbacks made `expire` drop the newest release

**Found by** the model that wrote [the last fix](replaced-nodes-forget-retired-releases.md).

**Showed as.** Releases 1 and 2 expired, all disks were replaced, and both came back with another heap. `expire` then dropped release 3.

**Cause.** A service kept one more release, however many of its retired builds the nodes had forgotten. A forgotten build that held a note, as a purged one does, did not count at all.

**Fix.** It keeps one more for each forgotten build. With N of them, at least one of the last N + 1 releases that look new is new. `expire` says how many builds that spares. `--ignore-lost-uses`, which already means "go by what the present members know", keeps two as before.

**Not chosen.** Replicated stamps on a surviving build would outlast the disks. But each drop would have to move them on, and they cannot cover what 5a990681 retired, whose code nobody noted. A fixed limit on N would be another guess.

**Cost.** N never falls. A service with 100 builds retired before the upgrade, or before the last old disk went, keeps 101 releases until its operator gives that option. Services that share the fleet key share one count.

**Test.** `faults/cluster/two-rollbacks-expire-the-newest-release`, which failed before the fix, and `ExpiryTest`.
