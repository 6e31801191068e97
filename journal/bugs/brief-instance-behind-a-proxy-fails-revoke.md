# A brief instance behind a proxy failed `revoke`

**Found by** two model testers, as a regression.

**Showed as.** `revoke` exited with 1 for an instance that had ended in order before its first answer.

**Cause.** A client learns of a proxy from an answer, and only then owes a goodbye. The node counted it from its first request.

**Fix.** The end of a client's first poll counts as its end, as it did before. A goodbye to nodes that have not answered would delay each exit beside a dead cache.

**Cost.** An instance that is cut off for good in its first download keeps what it has installed, and is not counted.

**Test.** `faults/client/brief-instance-behind-a-proxy-fails-revoke`, which failed without the fix for its tester.
