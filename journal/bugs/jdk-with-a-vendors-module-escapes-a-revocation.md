# A revoked release is served again on a JDK that has a module of its own

**Found by** a model tester, at 74232d59.

**Promise:** O44 and O46. A revoked name covers the release's later builds, "on another JVM or processor" too (docs/runbook.md). By reading, a pin misses such a build as well.

**Severity:** a revoked release shares code again, after `revoke` has exited with 0.

**Trigger:** the same classes run under the same name on a JDK whose image has a module that OpenJDK lacks, and that exports a package. The service never uses it. The case makes such a JDK with `jlink`; no vendor's JDK was tried.

**Cause:** `Fingerprint.compute` adds every module of the image that `JdkModules` does not list to the digest in the trait `code`, so the release differs by its JDK. The manual counts such modules among the roots, which is right for the build but not for the release.

**Seen:** 2 of 2, once at 9b70304c, and once by hand. In the control, a linked JDK without that module, the later build is revoked.

**Fix.** The digest must stay as it is, since stored facts name it. So a name with a service and a version, such as `pay-1.4.2`, stands for its release whatever the digest: `revoke` also stores the bare name, and a pin holds each build that has it. A snapshot's version does not count.

The first try took a bare version under a service's key too. The simulation then had a server's `v2` revoke its worker's.

**Cost.** Other code that is deployed under a revoked version starts cold. What earlier releases have revoked still goes by the digest.

**Test.** `faults/cluster/jdk-with-a-vendors-module-escapes-a-revocation`, which failed before the fix.
