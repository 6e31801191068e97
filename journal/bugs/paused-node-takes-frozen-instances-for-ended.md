# A paused node took frozen instances for ended

**Found by** two model testers.

**Showed as.** `revoke` said "0 of 0" while frozen instances kept the code.

**Cause.** A node woke, read a poll that had long lost its race, and saw its reset. That counted as the instance's last word.

**Fix.** The counter in an instance's nonces orders its words.

**Cost.** None.

**Test.** `faults/client/paused-node-takes-frozen-instances-for-ended`, which failed without the fix for its tester.
