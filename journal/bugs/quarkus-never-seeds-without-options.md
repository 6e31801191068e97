# A Quarkus service never seeded without options

**Found by** a model.

**Showed as.** Each chosen seeder of a fast-jar gave up, `status` said only that the build had no entries, and the doctor said Yes.

**Cause.** Quarkus loads most jars by itself, so they were in no root.

**Fix.** [`Packaging`](../names.md#usual-packaging) finds them, and those of Spring Boot and Tomcat. `status` and the doctor give a seeder's cause.

**Cost.** Each start hashes those jars, as it did with `--code`.

**Test.** `quarkus-never-seeds-without-options`, `spring-boot-layout-needs-options` and `war-in-tomcat-needs-options` in `faults/fingerprint`, and `faults/launcher/doctor-says-yes-after-a-seeder-gave-up`.
