# "doctor" says that later starts get this JVM's code, and exits with 0, where a quota is reached or the release is revoked (open)

**Found by** a model tester, at 642e7c48.

**Promise:** L16. `doctor` exits with 0 only if the cache has code for the JVM, or if that would seed.

**Severity:** false success. It says "this JVM can seed its build, and later ones then get its code", and every start stays cold.

**Trigger:** `doctor --auto-seed` or `--seed` for a build with no code yet, while its service is at its quota, or after `revoke NAME` of its release. By reading, a full node does the same.

**Cause:** `Doctor.examineCache` looks only at whether a node is ready, and at the notes of this one fingerprint. The nodes' state, in the same answer, says "full". Nothing asks whether the release is revoked, which the nodes apply only to a publish.

**Seen:** both forms 3 of 3. The controls say Yes before the triggers, and No for the revoked build itself.

**Test.** `faults/cluster/doctor-says-yes-where-no-code-is-saved`, an expected failure.
