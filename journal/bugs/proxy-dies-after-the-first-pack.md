# `revoke` missed an instance whose proxy died after the first pack

**Found by** a model tester.

**Showed as.** `revoke` exited with 0 while the instance ran the code.

**Cause.** [Another fix](brief-instance-behind-a-proxy-fails-revoke.md) took the end of a first poll for the instance's end.

**Fix.** That fix is undone, since a false success is worse than a false failure. The case failed before.

**Cost.** Its two cases are open again.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
