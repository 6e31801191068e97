# A seeder read a large jar's directory whole

**Found by** a model tester.

**Showed as.** A jar of 250,000 entries ended a seeder under `-XX:+ExitOnOutOfMemoryError`, with 20 MB of a heap of 50 free.

**Cause.** `secrets.Jar` read the directory into one array.

**Fix.** It walks the directory in pieces of 200 KB. The index still takes eight bytes an entry.

**Cost.** The directory is read twice, first to count its entries.

**Test.** `faults/fingerprint/seeder-reads-a-large-jars-index-whole` and the `JarTest` of `secrets`.
