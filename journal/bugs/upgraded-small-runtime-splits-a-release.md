# An upgrade of the small runtime splits a release (open)

**Found by** a model tester, at e8a97240. 642e7c48 has both halves too.

**Shows as.** `pay-1.0` is seeded on the small runtime of 160ad050. After an upgrade, `pay-2.0` is seeded, and then `pay-1.0` again for a rollback. `expire` retires `pay-2.0`, which is the newest release. It stays if all three ran on the new runtime.

`revoke till-1.0` also exits with 0 for a build of the new runtime, and a later build of that release on 160ad050 is not revoked. The other order is covered.

**Cause.** The earlier runtime tells no digest, so the key of its build is the bare name. The later one's key is the code and the name. `Newest.debuts` joins only equal keys, so the rollback looks like a new release. The earlier build looks up only the bare name's stand-in, which `revoke` has not written.

**Test.** `faults/cluster/upgraded-small-runtime-splits-a-release`, an expected failure.
