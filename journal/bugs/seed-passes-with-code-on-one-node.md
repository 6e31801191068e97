# A seeder called code saved that only one node had

**Found by** a model tester, at e0f0cbc.

**Showed as.** With two of three nodes down, a second `run --seed` exited with 0 and had saved nothing.

**Cause.** A node hands out what it alone has. An instance that received such an entry skipped or withdrew its own draft, and counted the routine as saved.

**Fix.** `Reliances` remembers which received entry stands in for each routine. Before `save` passes or a seeded share is stored, `Guarantor` fetches each and publishes it unchanged, so that a majority gives receipts.

**Cost.** One fetch for each such routine, only in `save` and when the share would rise: 13 and 30 s for 3,000 values, with three nodes on four overloaded cores. So `run --seed` waits past its 15 s while `entries_confirmed` grows. In a crowd, one more instance begins about every 500 ms, until one has stored the share. If the only copy is lost for good, `save` fails until the process is run again.

**What failed.** Not tried: naming the entry without a fetch. A pack has neither its cohort nor its hashes, and the code is dropped once it is installed.

**Test.** `faults/seeding/seed-passes-with-code-on-one-node`, `SaveTest` and `DraftsTest`.
