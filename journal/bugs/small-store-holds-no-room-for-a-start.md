# A node with a small store held no room for its next start

**Found by** a model reviewer.

**Showed as.** A node with under 4 MiB on a roomy disk was stopped, and the disk, which also had the temporary folder, filled up. Every start then failed.

**Cause.** Such a node left out [the ballast for RocksDB's library](full-disk-with-tmp-stops-every-start.md).

**Fix.** It takes those 20 MiB once it has run for 5 s.

**Cost.** 20 MiB on every node. A new node is without them for those 5 s.

**Test.** `faults/disk/small-store-holds-no-room-for-a-start`.
