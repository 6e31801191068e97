# A rolled-back build is seeded from old counts

**Found by** a model tester.

**Showed as.** A build that was seeded again after a rollback took the later release's profiles.

**Cause.** A seeder knows that its build was seeded before by getting that build's profiles, but the nodes gave it the service's latest.

**Fix.** `Forebears` prefers those of the seeder's own build.

**Cost.** None is known. It was not timed.

**Test.** `faults/seeder/rolled-back-build-is-seeded-from-old-counts`
