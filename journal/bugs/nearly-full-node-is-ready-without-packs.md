# A node that refused every follower said that it was ready

**Found by** a model tester, at e054201.

**Showed as.** With 20 MiB free, `/ready` said 200 while instances were refused a pack of 100 kB.

**Cause.** A node leaves its last 32 MiB to the store, and `/ready` knew nothing of packs.

**Fix.** It says 503 `no room for packs` for 5 s after each follower that is refused so. Such a follower asks again sooner. A pack that nobody has asked for does not count, so that a full node can be restarted and take a `retire`.

**Cost.** One build whose pack does not fit makes the node not ready, though it still serves the others.

**Test.** `faults/disk/nearly-full-node-is-ready-without-packs`.
