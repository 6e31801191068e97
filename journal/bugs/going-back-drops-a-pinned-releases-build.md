# Once the nodes have gone back to 0.6, this release's "expire" drops a build that "status" had shown as pinned (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O47 and O29, with O52. A pin holds all builds of its release, also later ones, and nodes can go back to 0.6.

**Severity:** loss.

**Trigger:** A named release is pinned, and then gets a second build, which `status` shows as pinned. All nodes go back to 0.6 as the changelog says. The timer's `expire`, still of this release, retires the second build and exits with 0.

**Cause:** The second build's pin is stored nowhere. `Releases.withPinsShared` infers it from the note `CODE`, to which only this release's nodes add the name. With none of them left, `Releases.idOf` falls back to the fingerprint, and the tool neither notices nor refuses.

**Seen:** 3 of 3. Control, before the nodes go back: 0 of 3. While one node of three was still of this release, the build stayed.

**Test.** `faults/cluster/going-back-drops-a-pinned-releases-build`, an expected failure.
