# proxy-dies-after-the-first-pack (open)

**Found by** a model.

**Shows as.** If a proxy dies just after an instance's first pack, revoke takes the warm instance to have ended, and exits with 0.

Class: W (a false success of revoke)

Takes: a fault: a proxy that has passed an instance's first pack dies before the next request, and stays away

Promise: docs/runbook.md, `revoke` exits with 0 only if every instance has confirmed. docs/network.md excepts a connection that closes during the first download; here the instance has the pack and runs its code.

Shows: `revoke` says "0 of 0 instances" and exits with 0. Before c7d96013 it exited with 1.

Cause: `Sightings` takes any close after a first request for the instance's end, whether or not the node has answered it with code.

**Fix.** None yet.

**Test.** `faults/client/proxy-dies-after-the-first-pack`, which is expected to fail.
