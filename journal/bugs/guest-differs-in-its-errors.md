# A guest differs from `java` in its errors (open)

**Found by** an earlier review (K15).

**Shows as.** A `NullPointerException` has no message. A class that only an uncalled method needs is not missed. Two million small objects fit into 64 MB under `java`, and not in a guest.

**Cause.** The small runtime makes its own exceptions, does not verify the build's classes, and keeps an object's fields in arrays.

**Why it stays.** Its promise is the output of a cache-free run of the same runtime, and these are the same in every tier. The last cannot be fixed, as it differs between two collectors of one JVM.
The first is a text that no specification gives: `java -XX:-ShowCodeDetailsInExceptionMessages` has none either. It would take HotSpot's analysis of where a null came from, in both tiers, which was not tried.

**Tried for the second.** `GuestModule.needsVerification` was made true for every class of the build. The missing class then showed as under `java`, and seven programs of the corpus printed the same.
It is not in: it makes every class's initialization one that may load plugins and fail, and was not run against the fuzzer, a warm start or a large guest.

**Test.** `faults/small/guest-differs-in-its-errors`, which is expected to fail.
