# Code that is saved in a new cluster lacks its name, and escapes a revocation (open)

**Found by** a model tester, at 1dff0e88.

**Promise:** O46. A name covers all builds of its release.

**Severity:** false success. `revoke NAME` exits with 0, and a build of that name is not revoked.

**Trigger:** an embedder has saved code, every data folder is emptied, and the embedder saves more code in the new cluster. By reading, traits are lost in the same way, and a pin misses the build too.

**Cause:** `Publisher.notedEpoch` and `Announcer.learnEpoch` know an epoch only by its number, which is 0 in both clusters. So the name and traits count as stored, and are never sent again.

**Seen:** 3 of 3. The control is a process of the same release that began in the new cluster, and its build is revoked.

**Test.** `faults/client/code-in-a-new-cluster-lacks-its-name`, an expected failure.
