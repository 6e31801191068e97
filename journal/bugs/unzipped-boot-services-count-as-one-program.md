# All unzipped Spring Boot services count as one program, so "revoke NAME" takes another service for good, and a worker gets its server expired (open)

**Found by** a model tester, at 160ad050.

**Promise:** O28 and O29: a worker does not displace its server. `revoke --help`: a name means one program's builds.

**Severity:** loss, and a final revocation of the wrong service.

**Trigger:** Spring Boot runs unzipped, with `JarLauncher` as the main class, a layout that the manual supports. (a) Two services with the fleet key have one name, such as `v42`. `revoke` takes both and exits with 0, where `pin` refuses. (b) A server and a worker share a service's key. `expire` drops the server's only build.

**Cause:** `Launch.mainClass` reads `Start-Class` only for `-jar`, so all such services are one program. `RevokeCommand.buildsIn` and `Lineages.lineagesOf` trust that. By reading, Quarkus and Tomcat always have one main class too.

**Seen:** both 3 of 3. Control, the same applications with `-jar`: 0 of 3.

**Test.** `faults/cluster/unzipped-boot-services-count-as-one-program`, an expected failure.
