# A seeder's wrong clock passed `await` for the old build

**Found by** a model tester.

**Showed as.** A name was used again by a seeder whose clock was ten minutes behind. `await` passed for the old fingerprint, before that seeder had had a request.

**Cause.** Builds with one name are ordered by their seeders' clocks.

**Fix.** `await` does not pass while another build of that name has running seeders and none is mature.

**Cost.** An idle seeder of an older build of that name holds `await` up until it is stopped.

**What stays.** The order is still the clocks'. So `await` names the old build when it passes, and passes too if the new seeder has failed. `inspect --name` takes the old build.
The seeder would have to read all builds' names before it gives its own, which was not tried.

**Tests.** `faults/wrong-clock-passes-await-for-old-build`, and `faults/wrong-clock-hides-a-failed-seeder`, which is expected to fail.
