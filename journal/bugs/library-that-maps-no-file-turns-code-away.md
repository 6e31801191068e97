# A library that maps no file turned code away

**Found by** a model tester, in [the fix for unseen mappings](library-maps-a-file-unseen.md).

**Showed as.** A small Netty service lost 9% of its entries once it had called any library for TLS, compression or storage.

**Cause.** That fix took each native method of a library for a mapped file.

**Fix** and **cost.** `heap.so` [vouches for a library](../vouching-for-libraries.md) until it maps one.

**Test.** `faults/claims/library-that-maps-no-file-turns-code-away`, which we saw fail without the fix, and `InstructionsTest`.
