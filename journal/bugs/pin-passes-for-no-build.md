# Pin and retire passed for a build that did not exist

**Found by** a model tester, at e0f0cbc.

**Showed as.** `pin` of 64 digits that no build had said `pinned`, and the release with that name was retired later. `retire` with one wrong digit said `retired`.

**Cause.** The tools made up an empty build for any whole fingerprint.

**Fix.** They refuse a build that no node knows. One that is retired can be retired again, but not pinned.

**Cost.** A build cannot be pinned before it has an entry or a name.

**Test.** `faults/cluster/pin-passes-for-no-build` and `CommandsTest`.
