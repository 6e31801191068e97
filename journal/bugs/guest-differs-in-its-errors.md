# A guest differs from `java` in its errors (open)

**Found by** an earlier review (K15).

**Shows as.** A `NullPointerException` has no message. A class that only an uncalled method needs is not missed. Two million small objects fit into 64 MB under `java`, and not in a guest.

**Cause.** The small runtime makes its own exceptions, does not verify the build's classes, and keeps an object's fields in arrays.

**Why it stays.** Its promise is the output of a cache-free run of the same runtime, and these are the same in every tier. The last cannot be fixed, as it differs between two collectors of one JVM.
The first would take HotSpot's analysis of where a null came from, and the second a verification of the whole build at every start. Neither was tried.

**Test.** `faults/guest-differs-in-its-errors`, which is expected to fail.
