# A running node did not look for damage

**Found by** a model tester, at 5a990681.

**Showed as.** A changed bit in a table that nobody read went unseen, on one node after another, until a replacement needed those tables. The tester showed it in [another case](damage-in-place-is-found-late.md).

**Cause.** A node read its tables only once, after its start.

**Fix.** It reads them again and again, at up to 4 MiB a second, and exits if one is damaged. Its next start sets the store aside and recovers. These reads go through the kernel's cache, so damage below a cached page shows only once that page has been dropped.

**Cost.** Up to 4 MiB of reads a second, for good.

**Test.** `faults/disk/damage-waits-for-a-reader`.
