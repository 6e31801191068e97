# Requests that `serve` held back filled its heap

**Found by** a model tester, trying to break an attempt at [answers that are cut off](slow-readers-lose-answers.md). No release has it.

**Showed as.** Behind four unread answers, 9,500 small requests filled a heap of 112 MB. `serve` stalled or died.

**Cause.** Nothing bounded the requests that were held back.

**Fix.** That attempt was taken out, so its bug is open again.

**Test.** `faults/small/waiting-requests-end-serve`. Its verdict rests on the clock, so it is only reported.
