# An instance that was chosen to seed hears of no revocation while it reads its files again, and keeps its shared code meanwhile

**Found by** a model tester, at 642e7c48.

The 2 s of a revocation (docs/guarantees.md, promise 6 of the cache). Late: revoked code runs on in an instance that is neither frozen nor cut off.

Trigger: a warm instance is chosen to seed, as after a `reseed` or in place of a lost seeder, and `revoke` comes while it reads its roots again. `revoke` exits with 0, and the instance keeps the shared code until the reading ends. That is half a second plus the time to hash the roots, which was about 2 s for 2 GB, and has no bound on a slow disk. The case stalls one root with a file lease, and the code was still in over 10 s later.

Cause: `Comeback.volunteer` ends the instance's `Work`, and so its client, then waits in `clearAway` and computes `build.withCoverage()`. Only after that does it call `dropCode`. It drops the code first only if the heap is full.

3 of 3, control 0 of 3.

**Fix.** A chosen instance drops its shared code as soon as it stops following. It did so anyway, once it had read its roots.

**Cost.** It is without that code for the time of the reading too. If its files have changed, it installs the code again.

**Test.** `faults/agent/revoke-misses-a-chosen-instance`, which failed while it was open.
