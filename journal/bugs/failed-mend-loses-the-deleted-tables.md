# A failed mend lost the deleted tables

**Found by** a model tester.

**Showed as.** A job deleted the log, and tables for a second. Each node hung, and its exit a minute later closed the only copies.

**Cause.** Without its paranoid checks, RocksDB neither repeats a failed flush nor wakes those who wait for it.

**Fix.** `Flusher` begins a failed flush again, and the mend polls it. While tables are missing, each new try counts as progress for the watchdog.

**Cost.** None is known. It was not timed.

**Test.** `faults/disk/failed-mend-loses-the-deleted-tables`.
