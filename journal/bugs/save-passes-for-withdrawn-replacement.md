# Sharing.save() says that all is saved, though the installed code's publish was withdrawn when other code of its routine ended

**Found by** a model tester, at 642e7c48.

E12, B5. False success: `Sharing.save` returns "" for code that no node has.

Trigger: an embedder submits code for a routine that has local code already, and one of the two then ends: by `slot.lose(FOR_GOOD)`, by a broken claim, or because it was stale when it was submitted. The other one runs on, but if its publish has not left yet, it is withdrawn. `save` returns "", and the next process gets nothing. The case keeps the publish waiting by a restart of the cache. With a sound cache, just after the start, it showed once of once in each order.

Cause: `Gate.end` calls `Slot.disownDraft` for any local code, and that withdraws the slot's one draft without asking which code it is of. `Slot.submit` promises to leave out only code that is itself discarded.

3 of 3 in each of three orders, control 0 of 3.

**Fix.** Each piece of local code has its own draft, and only that is withdrawn when the code ends. The mirror image had the same result: a later compile withdrew the draft of the code that ran, and then broke itself. So the draft of running code now stays.

**Cost.** A routine that is compiled again while its first publish waits can publish both.

**Test.** `faults/client/save-passes-for-withdrawn-replacement`, which failed while it was open. Its story `survivor` is for the mirror image.
