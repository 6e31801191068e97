# short-keyless-start-goes-uncounted (open)

**Found by** a model.

**Shows as.** A short job whose key file is missing is not counted as a plain start.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: O36, plain starts are counted by service and cause

Shows: None of three jobs that end at once is counted. Jobs of 3 s are, and so are all in 5a990681.

Cause: Since 3431db4a, the agent's thread counts a missing key in place of the launcher, and the JVM exits first.

**Fix.** None yet.

**Test.** `faults/launcher/short-keyless-start-goes-uncounted`, which is expected to fail.
