# `serve` refused requests while it held others back

**Found by** a model tester, trying to break an attempt at [answers that are cut off](slow-readers-lose-answers.md). No release has it.

**Showed as.** A request of 5 KB got 503, where it should have waited.

**Cause.** Requests and unsent answers shared one limit.

**Fix.** That attempt was taken out, so its bug is open again.

**Test.** `faults/small/paused-serve-refuses-requests`. Its verdict rests on the clock, so it is only reported.
