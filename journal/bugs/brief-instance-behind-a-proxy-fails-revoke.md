# A brief instance behind a proxy fails `revoke`

**Found by** two model testers, as a regression.

**Showed as.** `revoke` exited with 1 for an instance that had ended in order before its first answer.

**Cause.** A client learns of a proxy from an answer, and only then owes a goodbye. The node counted it from its first request.

**What failed.** Taking the end of a client's first poll for its end. [`revoke` then missed an instance with code](proxy-dies-after-the-first-pack.md). A goodbye to nodes that have not answered would delay each exit beside a dead cache.

**Fix.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
