# Two classes with one CRC were one build

**Found by** a model, which built the collision on purpose.

**Cause.** A class counted by its CRC-32 and size, and all code by a sum of 64 bits.

**Fix.** SHA-256 over the bytes. See [the roots](../roots.md).

**Test.** `faults/fingerprint/same-crc-is-one-build`, and `FingerprintTest` for large classes.
