# `save` passed on an answer from before a retire

**Found by** a model reviewer, by reading. Another model reproduced it.

**Showed as.** One `save` timed out, `retire` then succeeded, and the next `save` said that all was saved.

**Cause.** So that `save` can be polled, the nodes' confirmation for one call was good for the next, for 2 s.

**Fix.** A call now waits for a confirmation that was asked for after it began. It takes the earlier one only when its time is up, and not if a later check has failed.

**Cost.** One more request for such a call. A call that is too short for a round trip, such as `save(0)`, can still report what was true 2 s before. It could never pass otherwise.

**Test.** `faults/client/save-passes-on-an-earlier-answer`, which failed without the fix.
