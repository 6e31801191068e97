# A seeder's wrong clock passed `await` for the old build

**Found by** a model tester.

**Showed as.** A name was used again by a seeder whose clock was ten minutes behind. `await` passed for the old fingerprint, before that seeder had had a request.

**Cause.** Builds with one name are ordered by their seeders' clocks.

**Fix.** `await` does not pass while another build of that name has running seeders and none is mature.

**Cost.** An idle seeder of an older build of that name holds `await` up until it is stopped.

**Test.** `faults/seeding/wrong-clock-passes-await-for-old-build`. The order itself has [a file of its own](wrong-clock-hides-a-failed-seeder.md).
