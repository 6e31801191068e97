# Two tests of shared code failed by chance

**Found by** CI, and by ten runs on a loaded machine.

**Showed as.** `WarmStartIT` had 491 of Lanternpay's 500 installs. `UnclaimedIT` waited in vain, in 3 runs of 11, for the refusal of the flight recorder's intrinsic.

**Cause.** The first was no refusal: twelve seeders published 583 to 619 entries. An instance's own C2 took 30 to 88 of those methods, mostly before the pack had come.
In the second the event's method is refused as generated, so only a chance compile of its callee reached the check of intrinsics.

**Fix.** Both tests were wrong. The first's repair [failed by chance too](warm-start-test-races-with-c2.md). The recorder's seeder names the event with `--public`.

**Test.** Those two. A second model read both changes.
