# Some requests that `serve` held back never had their turn

**Found by** a model tester, trying to break an attempt at [answers that are cut off](slow-readers-lose-answers.md). No release has it.

**Showed as.** Of 24 healthy clients that fetched 12 MB, some got 40 answers while others waited until the load ended.

**Cause.** Requests that were held back were served in a fixed order.

**Fix.** That attempt was taken out, so its bug is open again.

**Test.** `faults/small/waiting-request-starves`. Its verdict rests on the clock, so it is only reported.
