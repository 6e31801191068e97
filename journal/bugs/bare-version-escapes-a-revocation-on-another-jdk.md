# A revoked release with a bare version for its name is served again on another JDK (open)

**Found by** a model tester, at 0719e5cf.

**Promise:** O44 and O46. A revoked name covers the release's later builds, "on another JVM or processor" too (docs/runbook.md).

**Severity:** false success. `revoke v42` exits with 0, and the same classes share code again under that name. By reading, a pin misses that build too.

**Trigger:** a release has its service's key and `--name v42`, as in `deploy/service.yaml`. It later runs on a JDK whose image has a module that OpenJDK lacks.

**Cause:** that module is still part of the code's digest. 78a69374 lets only a name with a service and a version stand for its release. It leaves bare versions out on purpose, as a worker may have its server's `v42`. By reading, a commit's hash, a snapshot and a release with no name escape too.

**Seen:** 2 of 2. With the name `shop-1.4.2`, or on a linked JDK without that module, the later build is revoked.

**Test.** `faults/cluster/bare-version-escapes-a-revocation-on-another-jdk`, an expected failure.
