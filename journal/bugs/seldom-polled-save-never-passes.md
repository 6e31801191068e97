# A `save` that was seldom polled never passed

**Found by** a model tester.

**How it showed.** `save(0)` every 3 s failed for ever, though all was saved. No release had this.

**Cause.** The nodes' confirmation had expired by the next call.

**Fix.** The client renews the confirmation for twice the time between the last two calls.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/seldom-polled-save-never-passes`.
