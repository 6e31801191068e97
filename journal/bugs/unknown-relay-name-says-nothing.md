# An unknown name of a relay went unreported

**Found by** a model tester, at 5a990681.

**Showed as.** With a mistyped `--relay`, an instance read from the nodes and printed nothing.

**Cause.** The thread of the lookup dropped the failure.

**Fix.** It leaves the words for the follower, which prints them once until the name resolves again.

**Cost.** None is known. It was not timed.

**Test.** `faults/client/unknown-relay-name-says-nothing`.
