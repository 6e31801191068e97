# fingerprint-can-release-a-lock (open)

**Found by** a model.

**Shows as.** A service loses its lock on a jar under --code if it takes the lock just before the agent closes that file.

Class: W

Takes: a contrived program

Promise: J1, plain java's outputs

Shows: A service locks and unlocks 300 jars of `--code` in rounds during its start. The kernel then shows no lock on a file whose `FileLock` it still holds. 2 of 2 runs, each of up to ten starts. Plain java, and an instance without `--code`, lose none.

Cause: `fingerprint/CodeFile.close` asks for locks and then closes. A lock that comes between the two calls is dropped by the close.

Same mistake: Each other file of a root, but for the first eight jars of the launch.

**Fix.** None yet.

**Test.** `faults/fingerprint/fingerprint-can-release-a-lock`, which is expected to fail.
