# One unreadable sector stopped every start

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** With reads of one table failing, the node exited at each start, and never recovered from the others.

**Cause.** Only a checksum error counted as damage, or an error with the English words for a missing file.

**Fix.** `Damage` looks at the files. One that fails to read twice, on a disk that takes a write and reads it back in between, is damage, as is a missing manifest. A disk that fails as a whole leaves the store alone.

**Cost.** None.

**Test.** `faults/disk/bad-sector-stops-every-start`, and `RocksDiskTest.open_fileIsGone_setsTheStoreAside`.
