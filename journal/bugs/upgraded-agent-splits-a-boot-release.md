# An upgrade of the agent makes two releases of one Spring Boot jar

**Found by** a model tester, at 74232d59.

**Promise:** O44, O46, O47, O29 and O50. A revocation and a pin cover the later builds of their release, `expire` spares the newest release, and an upgrade keeps what is stored in force.

**Severity:** loss, and a revoked release shares code again. Every command exits with 0.

**Trigger:** a Spring Boot jar has run under one `--name` with the agent of 160ad050, and then runs with today's. The chart's annotation does that to every new pod after a `helm upgrade`.

- A release that was revoked before is seeded and served again.
- A release that was pinned before does not hold its new build, which is the only one that its instances can use.
- A rollback looks like a new release, so `expire` drops the newest one.

**Cause:** a release is its name and the digest in the trait `code`, and that digest has changed its meaning. `Archive.ofCode` now adds the order of the nested archives to each jar with a `Start-Class`, even if there are none. `Packaging` does the same to an unzipped Boot service with a `classpath.idx`, and to Quarkus with its index. The revocation was lost in one trial of each of those layouts.

**Seen:** all three forms 2 of 2. The controls, with a plain jar, pass.

**Fix.** The trait `code` has 160ad050's digest again. The order of the libraries is a trait of its own, so it still makes another build, of the same release.

**Test.** `faults/cluster/upgraded-agent-splits-a-boot-release`, which failed before the fix, and `FingerprintTest`.

**The case was unsteady.** A revoked release's seeder may hear of that before it has saved any code, and the case then could not run. A second reader, a model, found that, and so did a run of all checks. The case now takes the seeder's word too. Its names are those of snapshots, since any other version has come to stand for its release whatever the digest. With the fix taken out, all three of its checks fail.
