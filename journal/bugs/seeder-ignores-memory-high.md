# An instance is chosen to seed with next to no room under memory.high, above which the kernel stalls a service that has no swap (open)

**Found by** a model tester, at 160ad050.

**D21, D22, L21. Hang.** With 12 MiB left under `memory.high`, an instance bids and seeds, and no guard stops it. With no `memory.max` it also gets huge pages.

**Trigger.** `--auto-seed` under systemd's `MemoryHigh=`, or a kubelet that throttles memory. Without swap, the kernel stalls a process that stays above that limit.

**Cause.** `MemoryLimit.roomIn` and the launcher's `has_memory_limit` in `memory.c` read only `memory.max`.

**Seen.** 3 of 3; the control, with the same number in `memory.max`, 0 of 3. The group was a folder of files, as no memory controller of version 2 was at hand. So the choice was seen, and the stall was not.

**Test.** `faults/seeding/seeder-ignores-memory-high`, an expected failure.
