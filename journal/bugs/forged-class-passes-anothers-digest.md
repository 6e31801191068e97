# A forged class passes another's digest (open)

**Found by** an earlier review (K11).

**Shows as.** A plugin that returns `no jhmddC1D=O3bT` answers `payment accepted` in a warm instance, as the seeder's version of it did. The first literal was searched for by a short script.

**Cause.** `Digest` is a 64-bit mix that can be run backwards. Classes of the build are also covered by the fingerprint's SHA-256, so it takes a class that differs under one fingerprint,
such as a plugin under `--public`, whose author wants this. Such an author already runs code in the instance.

**What would fix it.** A better mix would not: the author of both versions finds a pair for any 64-bit digest in 2^32 tries. Each claim would need a wide cryptographic digest, computed over all
bytecode and shapes by a JVM that is still cold. That was not tried.

**Test.** `faults/forged-class-passes-anothers-digest`, which is expected to fail.
