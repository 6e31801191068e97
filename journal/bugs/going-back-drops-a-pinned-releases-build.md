# With nodes of 0.6, expire dropped a pinned release's later build

**Found by** a model tester, at 642e7c48.

**Showed as.** After the nodes had gone back to 0.6, this release's `expire` took a build that `status` had shown as pinned.

**Cause.** Those nodes tell a build's code without its name, and the tool then knew no release.

**Fix.** `Release` takes the name from the build's notes, as in [the pin's case](pin-misses-builds-of-its-release.md).

**Test.** `faults/cluster/going-back-drops-a-pinned-releases-build`, which failed before the fix.

**Cost.** None beyond that fix's.
