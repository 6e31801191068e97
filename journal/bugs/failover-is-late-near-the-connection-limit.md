# No check had a herd near the limit of connections

**Found by** a model, in an audit of changed tests.

**Showed as.** After 5151c8fd, no load came near that limit. [The node's fix](herd-displaces-its-own-connections.md) had run only with bare sockets.

**Cause.** The load judges by the clock, and the checks had no place where a case ran alone.

**Fix.** A case runs `lab herd company` with 13,000 followers of 2,000 builds, and a limit that they and a herd of 800 fill to 93%. The old load of 36,000 filled 89%. Its seeders publish a fifth as fast as the old ones. Each of the herd must get its pack, and fetches and feeds must keep the 2 s. The product needed no change.

**Cost.** A minute of each full check. On eight cores the herd is served, but the feed takes 2.2 s.

**Test.** `faults/deadlines/failover-is-late-near-the-connection-limit`.
