# swapped-link-to-settings-leaves-an-instance-cold (open)

**Found by** a model.

**Shows as.** An instance stays cold for good if its manifest names a folder of settings, and a link to that is set while the cache is away.

Class: P (a cold start)

Takes: a fault

Promise: J10, J15: resources are no part of the build, and an instance that starts before the cache takes entries as they come. docs/builds.md excepts only links on the way to code.

Shows: a manifest names a folder that holds only settings, laid out as a ConfigMap is. It is updated while the cache is away. The instance says "code is changed since the start" and installs nothing for good. If the same settings are written in place, it gets its entries.

Cause: `Code.addNamed` calls `noteNewLinkTo` for each entry of a manifest, before it knows whether that holds code. `Tree` reports only links that lead to code. That call came with the fix of swapped-link-to-a-library-gives-another-builds-fingerprint.

**Fix.** None yet.

**Test.** `faults/fingerprint/swapped-link-to-settings-leaves-an-instance-cold`, which is expected to fail.
