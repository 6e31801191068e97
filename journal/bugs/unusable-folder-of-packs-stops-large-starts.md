# An unusable folder of packs stopped all large starts

**Found by** a model tester, at 160ad050.

**Showed as.** `packs/` was a link to a scratch disk that had been emptied. Each node said "no room for packs", and no start of a 4 MB build got its pack, in 2 of 2 runs.

**Cause.** A draft that could not be created counted as a full disk, and each new try asked for a draft again.

**Fix.** After any failure to write a draft, the node stores no pack for a minute, and serves from unnamed files. Only a failure of those counts as a full disk.

**Cost.** One pack a minute is begun twice while the folder stays unusable.

**Test.** `faults/disk/unusable-folder-of-packs-stops-large-starts`.
