# A seeder did not know `memory.high`

**Found by** a model tester, at 160ad050.

**How it showed.** With 12 MiB left under `memory.high`, an instance bid and seeded, and no guard stopped it. Without swap, the kernel stalls a process that stays above that limit. The group was a folder of files, so the choice was seen, and the stall was not.

**Cause.** `MemoryLimit` read only `memory.max`.

**Fix.** It takes the least of `memory.max`, `memory.high`, [an outer limit](outer-memory-limit-is-missed.md) and the machine's own memory. It counts the kernel's reclaimable caches as room where version 2 tells them.

**Test.** `faults/seeding/seeder-ignores-memory-high`, and `MemoryLimitTest`. No real group of version 2 has run.

**Cost.** Two more small files for each look.
