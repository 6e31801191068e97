# Wide class pointers garbled the cipher on JDK 21

**Found by** a model tester, at 160ad050.

**Showed as.** With `-XX:-UseCompressedClassPointers`, seeders saved nothing and instances got nothing. Both blamed the fleet key.

**Cause.** The JVM's AES stub reads the number of round keys from the header of their array. `wire/StubAes` wrote it four bytes before the elements, and there it lies eight before them.

**Fix.** It copies a real array with its header.

**Other layouts.** The case now also seeds and installs with wide references, 32-byte alignment and no compact strings, on both JDKs. That showed no other assumed layout in a small service. `constant-taken-for-object-header` has compact headers.

**Cost.** None.

**Test.** `faults/agent/wide-class-pointers-garble-the-cipher`.
