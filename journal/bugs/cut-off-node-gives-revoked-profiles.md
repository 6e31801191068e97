# A node that was cut off gave out revoked profiles

**Found by** a model tester.

**How it showed.** The next release's seeder inherited over 400 profiles of a revoked build.

**Cause.** A node answered from its own store, which lacked the revocation.

**Fix.** It first hears from a majority, as for a poll. Otherwise it refuses, and the seeder asks another node.

**Cost.** A seeder inherits no profiles while no majority answers.

**Test.** `faults/cluster/cut-off-node-gives-revoked-profiles`.
