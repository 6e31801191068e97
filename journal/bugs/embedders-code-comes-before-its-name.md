# An embedder's code is saved before its name, and escapes a revocation

**Found by** a model tester, at 74232d59.

**Promise:** O44 and O46. `revoke NAME` covers the later builds of that release, and nothing of them is served.

**Severity:** revoked code runs again.

**Trigger:** an embedder that gives a name and no traits, as `sharing/README.md` shows. After `revoke pay-1.4.2`, a later build of that name publishes. Its code is served until its name is saved, which is 0.5 to 1 s after its start. If that process dies first, instances with a reader's key run the code for good. By reading, a pin misses such a build too.

**Cause:** the name is all that tells this build's release. `Publisher.sendBatch` sends only `Announcer.traitsForCode` with the code, and the name follows in `sendNotes`.

**Seen:** 3 of 3. In the control the publisher ends in order, and the next start runs its own code.

**Fix.** If the traits hold no name, the name goes with the first code.

**Test.** `faults/client/embedders-code-comes-before-its-name`, which failed before the fix.
