# All unzipped Spring Boot services were one program

**Found by** a model tester, at 160ad050.

**Showed as.** `expire` dropped a server's only build after its worker's release, and `revoke` took two services of one name.

**Cause.** The agent read `Start-Class` only with `-jar`, and the tools took any main class for a program's.

**Fix.** The agent reads the unzipped manifest too. The tools know the launchers of 19 frameworks and languages, and put their builds together only by a name that tells the service, even under one key. That covers Quarkus, Tomcat and the builds of earlier agents. A launcher that is not on the list still counts as a program.

**Test.** `faults/cluster/unzipped-boot-services-count-as-one-program`, which failed before the fix, `FingerprintTest`, `LineagesTest` and `ReleaseSimulationTest`.

**Cost.** Such builds with no name, or a bare version, never expire, and `expire` warns of them. An unzipped service's first seeder after the upgrade inherits no profiles.
