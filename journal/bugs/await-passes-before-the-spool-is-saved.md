# Await passes before the spool is saved

**Found by** a model tester.

**Showed as.** `await` passed with a third of the routines saved.

**Cause.** The client held the final note back only for the publishes that `Spool` had handed it.

**Fix.** `Spool` keeps the note until it has handed over all, and reports a failure if it has dropped any.

**Cost.** None.

**Test.** `faults/seeding/await-passes-before-the-spool-is-saved`
