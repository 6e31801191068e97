# A revoked release that gets a new build while the nodes are back on 0.6 is served for good, also after the next upgrade (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O44 and O46, with O50 and O52. `revoke NAME` covers the release's later builds for good, and nodes can go back to 0.6 and upgrade again.

**Severity:** wrong answer. A revoked release's code is served, and stays unrevoked.

**Trigger:** `revoke NAME` exits with 0. The nodes go back to 0.6. The release is seeded with another pointer encoding, as `--auto-seed` does on any new kind of host. The nodes are upgraded again, and hand that code out.

**Cause:** The stand-in outlasts 0.6, but only `Replica.publish` looks at it, through `RevokedReleases.applyTo`, and only as a build's traits come in. A node does not hold its stored builds against it, neither at its start nor when it serves. `cut-off-node-brings-a-revoked-release-back` has that cause too, but a look at pulled entries would not mend this case.

**Seen:** 3 of 3, with over 100 entries. Control, with the later build seeded on this release's nodes: 0 of 3.

**Test.** `faults/cluster/going-back-brings-a-revoked-release-back`, an expected failure.
