# A seeder that flushed to zero spoilt other instances

**Found by** a model tester.

**Showed as.** A seeder that preloaded a library linked with `-ffast-math` published wrongly folded numbers, which sound instances then used.

**Cause.** Such a library has the processor flush tiny numbers to zero. HotSpot undoes that when a thread enters Java code, which C2's threads never do.

**Fix.** The hook that starts the record of a compile sets Java's mode, before C2 parses the first instruction. That costs one instruction for each compile.

**Test.** `faults/claims/seeder-that-flushes-to-zero-spoils-others`, which fails at cd585b2e.
