# `await` missed a seeder among unconfirmed nodes

**Found by** a model tester, in [an earlier fix](await-passes-after-a-build-step.md).

**Showed as.** With one node down and another restarted, `await` passed for a build step, though the server after it ran and had had no request.

**Cause.** Such nodes refuse polls, and an empty census was taken to mean that no seeder runs.

**Fix.** Where the census matters, `await` waits for a node that answers polls.

**Cost.** In that state it does not pass for a share of 100%, or for a name that several builds have. A seeder that follows at a node which `await` cannot ask is still not heard.

**Test.** `faults/seeding/await-misses-seeder-among-unconfirmed`.
