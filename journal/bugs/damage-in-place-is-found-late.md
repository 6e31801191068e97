# One changed bit on each of two nodes stopped the cache

**Found by** a model tester, at 5a990681.

**Showed as.** Two nodes each had one wrong bit, and all three said that they were ready. After the third was replaced, 200 of 220 entries were gone. Once nodes [found such damage](damage-waits-for-a-reader.md), both exited, and the cache stopped until `--accept-loss`.

**Cause.** One bad block cost a node its whole store.

**Fix.** Each table has a file of parity, from which the node [mends it in place](../mending-tables.md) and goes on.

**Cost.** Under 1% more disk for tables of 8 MiB, one more inode for each table, and one more read of each new table. A table has no parity for its first moments, or while the disk is nearly full. Larger damage still costs the store.

**Test.** `faults/disk/damage-in-place-is-found-late`, which failed without the fix, and `RocksDiskTest`. The cases that expect an exit after damage now change two bits that share their parity.
