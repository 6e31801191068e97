# A revoke misses another service's start from an AOT cache

**Found by** a model tester.

**Shows as.** `revoke` of an AOT cache exits with 0 while an instance with another service's key runs from that file.

**Cause.** `AotWatch` follows the file's build in the service of the instance's key, and not in the one that the folder's key names. bd6ffca1 fails too.

**Test.** `faults/aot/revoke-misses-another-services-aot-start`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
