# A Quarkus fast-jar never seeds if its class path has a second entry, such as a folder of settings

**Found by** a model tester, at 642e7c48.

J51. Cold: the service is never seeded.

Trigger: a Quarkus fast-jar is started by its entry point, with anything beside `quarkus-run.jar` on the class path. The seeder publishes nothing and `await` fails, though docs/service.md says that Quarkus needs no option. The seeder's advice names the three folders for `--code`.

Cause: `Packaging` looks for Quarkus only if the class path has exactly one entry.

3 of 3, control 0 of 3.

**Fix.** If the main class is Quarkus's launcher, each entry of the class path is tried. A launcher that is named with slashes is recognized too.

**Test.** `faults/fingerprint/quarkus-beside-a-folder-never-seeds`, which failed while it was open.
