# Unnamed releases that differ only outside their roots are one build (open)

**Found by** model testers and reviewers, as [an undeclared file](entries-before-an-outside-class-stay.md), [a copied plugin](entries-before-a-copied-plugin-stay.md) and [a class with no location](class-without-a-location-passes-await.md). [Names](../names.md) closed those cases, but not the bug for a fleet that gives none. A model went through the designs again.

**Shows as.** The second release installs entries of the first. Each has passed all its claims, so the outputs are right. `await`, `revoke` and `expire` take the two for one.

**Cause.** The fingerprint has only the roots.

**Why no design closes it.** An instance gets its pack before its service has opened the file. Until then the two releases have done and seen the same, so only one of three things can part them.

| What parts them | Designs | What happens |
| --- | --- | --- |
| The seeder's knowledge | Withdrawals, and then [provisos](../provisos.md). Both were built. | They act only once a seeder has loaded the class, which may be hours after its entries went out, or never. A class with no location or a copied plugin gives no path to compare. Withdrawals made each fleet cold that compiles a page late. |
| Files that the instance reads unasked | The code under the current folder, or in the whole file system. Not built. | The first misses a plugin in `/opt`, and both make a new build of each host that has another jar lying about, such as the last release. |
| Waiting | No code goes in until the instance has loaded all that the seeder did. Not built. | A boot gets no code, nor does an instance whose traffic needs one class less. The releases can still differ in a class that comes later. |

One program shows that the first and third cannot be exact. It defines the bytes that it reads from a path. In one fleet they are the release's plugin, and in another each pod's own generated rule. The processes do the same in both, but the first must be two builds and the second one.

**What holds.** A seeder that loads a class from an undeclared file stops, names it and fails `await`. The chart names each release by its image.

**Test.** `faults/fingerprint/unnamed-releases-share-a-build`, an expected failure.
