# A seeder's note, bid and status could disagree

**Found by** a model reviewer, by reading 5a990681.

**Showed as.** A seeder whose note said that it had failed could still bid as finished, and `status` counted it as seeding. A chosen seeder whose code cache was full, or whose reader had died of an `Error`, was never counted as failed.

**Cause.** `Seeder`, `Work`, `Monitor` and `Volunteer` each kept flags of their own.

**Fix.** `Standing` holds the state, and the note, the bid and the census follow from it. A dead reader is a failure, and so are compilers that have stopped for 30 s, with or without evidence.

**Cost.** A seeder that gives up tells the election within about a second, not at once.

**Test.** `faults/seeding/full-code-cache-counts-as-seeding`, which failed without the fix, and `StandingTest`. The dead reader has no test.
