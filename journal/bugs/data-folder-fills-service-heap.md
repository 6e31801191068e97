# A data folder below the class path filled the service's heap

**Found by** a model tester, at e0f0cbc.

**Showed as.** With `.` on the class path and 400,000 files below it, the service ended with an `OutOfMemoryError`.

**Cause.** `File.list` put all names of a folder on the heap at once, and every folder was remembered.

**Fix.** `Folder` streams the names through a native buffer. Only the folders above the current one and up to 10,000 linked ones are remembered, to a depth of 64. Classes and the indexes of jars are read in pieces. `/proc` and `/sys` are left out.

**Cost.** The walk still takes time, and the instance is cold until it ends. Code beyond those bounds is not covered, and so not shared.

**Test.** `faults/fingerprint/data-folder-fills-service-heap`.
