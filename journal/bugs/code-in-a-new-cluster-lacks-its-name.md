# Code that is saved in a new cluster lacks its name, and escapes a revocation

**Found by** a model tester, at 1dff0e88.

**Promise:** O46. A name covers all builds of its release.

**Severity:** false success. `revoke NAME` exits with 0, and a build of that name is not revoked.

**Trigger:** an embedder has saved code, every data folder is emptied, and the embedder saves more code in the new cluster. By reading, traits are lost in the same way, and a pin misses the build too.

**Cause:** `Publisher.notedEpoch` and `Announcer.learnEpoch` know an epoch only by its number, which is 0 in both clusters. So the name and traits count as stored, and are never sent again.

**Seen:** 3 of 3. The control is a process of the same release that began in the new cluster, and its build is revoked.

**Fix.** The traits and the name go with every batch of code, so a publisher need not know what the nodes have. That replaced [the first fix](code-after-a-retire-lacks-its-traits.md), which remembered an epoch.

**Cost.** Each batch is longer by the text of the traits, and a node looks up one or two entries more.

**Test.** `faults/client/code-in-a-new-cluster-lacks-its-name`, which failed before the fix.
