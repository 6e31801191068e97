# `await` passed for a start script's build step

**Found by** a model tester, at e0f0cbc.

**Showed as.** A build step that exits with 10, as Keycloak's does, reported 100% before the server had started.

**Cause.** That of [a crashed seeder](await-passes-for-crashed-seeder.md).

**Fix.** The same.

**Cost.** None. A step that exits with 0 has [a file of its own](await-passes-after-a-build-step.md).

**Test.** `faults/seeding/await-passes-for-seeder-that-never-served`.
