# full-disk-gets-no-parity (open)

**Found by** a model.

**Shows as.** A table that is written with under 512 MiB free gets no parity, so one changed bit in it still costs the whole store.

Class: P. It costs entries only on a lone node, or if it strikes a majority.

Takes: a disk with under 512 MiB free, and one changed bit in a table that was written since

Promise: docs/guarantees.md: "A few pages of a table change or cannot be read. The node mends them, and goes on." Only the journal names this limit.

Shows: with 500 MiB free, a table of 4 MB gets no parity, which would take 70 kB. After one changed bit the node sets its store aside, and has 0 of 200 entries. With 600 MiB free it mends the table.

Cause: `RocksDisk.writeParity` asks for `Quotas.RESERVE_BYTES`, though pulls, flushes and compactions go on below that.

Same mistake: by reading, each compaction there also deletes its inputs' parity. Nodes with equal disks fill up together, so all lose it together.

**Fix.** None yet.

**Test.** `faults/disk/full-disk-gets-no-parity`, which is expected to fail.
