# Received code took the guest's heap

**Found by** a model tester.

**Showed as.** A guest that needs 81 MB of 96 died of an `OutOfMemoryError` once the cache had 4,000 routines that it never calls.

**Cause.** Received code kept up to an eighth of the heap for good.

**Fix.** When a guest's allocation fails, all received code that is not installed is dropped before the second try. It is fetched again if it is wanted.

**Cost.** Routines that get hot afterwards may be compiled locally.

**Test.** `faults/small/cached-code-takes-the-guests-heap`.
