# A seeder reads a large jar's directory whole (open)

**Found by** a model tester.

**Shows as.** A jar of 250,000 entries ends a seeder under `-XX:+ExitOnOutOfMemoryError`, with 20 MB of a heap of 50 free.

**Cause.** `secrets.Jar` reads the directory into one array.

**Left to try.** No fix was attempted. Read it in pieces.

**Test.** `faults/seeder-reads-a-large-jars-index-whole`, which is expected to fail.
