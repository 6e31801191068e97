# A node never started again on a full disk that also held the temporary folder

**Found by** a model tester, at e054201.

**Showed as.** Every start ended with `No space left on device`. As `retire` needs every member, the cluster could then free nothing.

**Cause.** The node unpacked RocksDB's library, 15 MB, before it lent any of its ballast.

**Fix.** It lends first, and the ballast holds 20 MiB more for that.

**Cost.** Those 20 MiB, within the ballast's 192. A node takes them once its store has 4 MiB, less than 4 GiB are free, or [it has run for 5 s](small-store-holds-no-room-for-a-start.md).

**What failed.** Taking them at every first start. On an overloaded machine a test's node then took over 5 s to close its store, once; that write is the likely cause.

**Test.** `faults/disk/full-disk-with-tmp-stops-every-start`.
