# A paused node took frozen instances for ended

**Found by** two model testers.

**Showed as.** `revoke` said "0 of 0" while frozen instances kept the code.

**Cause.** A node woke, read a poll that had long lost its race, and saw its reset. That counted as the instance's last word.

**Fix.** The counter in an instance's nonces orders its words.

**Cost.** None.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
