# On nearly full disks, "revoke" fails for a build that has been retired to make room, so its running instances keep the code (open)

**Found by** a model tester, at 160ad050.

**Promise:** O25 and O26. A majority of the nodes is enough to revoke a build. Other builds can be revoked on a full disk.

**Severity:** late. The command fails and says so, but the suspect code keeps running until there is room.

**Trigger:** The nodes have under 64 MiB free. A build has been retired, as a full node advises, and its instances still run its code. `revoke FINGERPRINT` exits with 1 and says to retire a build. `revoke NAME` sends the operator to just this command for a retired twin.

**Cause:** `Intake.isOperatorsWord` lets a revocation past the limits only if the build has bytes or is a stand-in. A retired build has none.

**Seen:** 3 of 3. Controls, a retired build with room and a stored build without: 0 of 3.

**Test.** `faults/cluster/retired-build-cannot-be-revoked-when-full`, an expected failure.
