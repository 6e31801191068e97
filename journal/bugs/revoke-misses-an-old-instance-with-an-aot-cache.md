# revoke-misses-an-old-instance-with-an-aot-cache (open)

**Found by** a model.

**Shows as.** revoke of an AOT cache exits with 0 while an instance of 5a990681 that is in touch with the nodes runs from that file.

Class: W (a false success)

Takes: plain use during an upgrade: the nodes and tools are new, and an instance with a fetched AOT cache still runs 5a990681.

Promise: O26; docs/aot.md: an instance that has started from the file "cannot give up the classes that it has loaded, so `revoke` counts it and exits with 1 until you restart it". The upgrade's steps name no exception.

Shows: `revoke` says "0 of 0 instances in touch" and exits with 0, while that instance follows the cache and has the file mapped. For an instance of this release it exits with 1.

Cause: only the second connection of this release (`BuildWatch`) puts an instance on an attachment's roll. `RevokeCommand` does not look for earlier instances among the followers of the builds that it is attached to.

**Fix.** None yet.

**Test.** `faults/aot/revoke-misses-an-old-instance-with-an-aot-cache`, which is expected to fail.
