# A name that 160ad050 has revoked for every later build shares code again once the nodes are upgraded (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O44, O46 and O50. A revocation is final, and keeps its meaning through an upgrade. At 160ad050, `revoke NAME` of a build with no code yet revokes every later build of that name.

**Severity:** false success. A revoked release shares code again, and nothing says so.

**Trigger:** A seeder has given its name and saved no code. 160ad050's `revoke NAME` exits with 0 and prints "revoked every later build named". The nodes are upgraded, and the release is then seeded with another heap.

**Cause:** That `revoke` stored a stand-in for `Traits.releaseNamed(name)`. Since f7de2ce2, `RevokedReleases.isRevoked` looks up only the stand-in of the code and the name together, so the stored one is never read. The changelog has no step for it.

**Seen:** 3 of 3, with over 80 methods installed. Control, with a restart on 160ad050 in place of the upgrade: 0 of 3.

**Test.** `faults/cluster/upgrade-ends-a-revocation-by-name`, an expected failure.
