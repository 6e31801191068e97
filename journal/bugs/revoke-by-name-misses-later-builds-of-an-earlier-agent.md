# While instances still run cd585b2e, as after the first step of the upgrade, "revoke NAME" exits with 0 and covers no later build of that release (open)

**Found by** a model tester, at 160ad050.

**Promise:** O46 with O51. `revoke NAME` covers the same code when it later starts under that name with another JVM.

**Severity:** false success. The revoked release shares code again.

**Trigger:** All nodes and the tool are upgraded, and the instances still run cd585b2e, as after the changelog's first step. `revoke NAME` exits with 0 and warns of nothing. The release then starts with another heap.

**Cause:** `RevokeCommand.standInsFor` makes a stand-in only if `Traits.isNamed`, which needs the trait `--name`. Agents of cd585b2e send none, so it silently makes none, and `RevokedReleases.isRevoked` could match none.

**Seen:** 3 of 3, with over 100 methods installed. Control, with this release's agent: 0 of 3. The small runtime sends no such trait either: once, by hand, its release was seeded again on JDK 21.

**Test.** `faults/cluster/revoke-by-name-misses-later-builds-of-an-earlier-agent`, an expected failure.
