# The tools of d6c36f9 take an upgraded cache for down

**Found by** a model tester, at e0f0cbc.

**Showed as.** After one seeder could not seed, their `status`, `await` and `pin` fail for every build.

**Cause.** A node's status then has a kind of note that they reject.

**Fix.** Requests now name a revision, and those without one get only the oldest kinds; see [the design](../service-keys.md#versions).
The price is that the `await` of e0f0cbc and ad5bf258 learns of a seeder that cannot seed only by its timeout.

**Since then.** Nodes refuse clients of ad5bf258 and earlier, and the case went with that.
