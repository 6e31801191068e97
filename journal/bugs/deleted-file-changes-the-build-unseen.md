# A deleted class gave an instance another build's fingerprint

**Found by** a model tester, at 5a990681.

**Showed as.** A rollback deleted a class that an instance had loaded, while the cache was away. The instance then took the entries of the build without that class.

**Cause.** The fingerprint judged only the files that were still there.

**Fix.** `Deletions` hears of each folder of a root that has changed since the start, and of each absent jar that a manifest names. If there is any, it asks the loaded classes for their locations. A class whose file has left such a folder makes the instance a build of its own. The folder's time alone would have made a service cold for writing a log.

**Cost.** One more `stat` for each folder. If a folder has changed, one pass over the loaded classes, with a `stat` for each that came from a folder. Neither was timed.

**Left.** A nested class is judged by its outermost class, as generated classes have such names. Classes of the boot loader have no location.

**Test.** `faults/fingerprint/deleted-file-changes-the-build-unseen` and `DeletionsTest`.
