# After "revoke NAME", a later build of that release is served for good if its first code reached only a node that was cut off (open)

**Found by** a model tester, at 160ad050.

**Promise:** O46 and O44. After `revoke NAME`, the nodes revoke each later build of that release with its first code.

**Severity:** wrong answer. A revoked release's code is served, and stays unrevoked for good.

**Trigger:** One of three nodes is cut off while `revoke NAME` exits with 0. Beside that node, a seeder of the release runs with another collector, and ends. The partition heals.

**Cause:** Only `Replica.publish` calls `RevokedReleases.applyTo`. The cut-off node lacks the stand-in and stores the code with its traits, though that is never saved. `Puller.putEntries` then copies both to the others with no such look. Nothing looks again when the stand-in arrives, and later publishers see the traits and do not send them.

**Seen:** 3 of 3, with 60 to 81 methods installed. Control 0 of 3. A seeder that outlived the partition was revoked.

**Test.** `faults/cluster/cut-off-node-brings-a-revoked-release-back`, an expected failure.
