# `revoke` took an old stock JVM for a `KeyedCache`

**Found by** a model tester, as a regression.

**Showed as.** After a retire, `revoke` exited with 1 although an instance of 5a990681 had dropped its code.

**Cause.** It told the two apart only by the build's main class, which a retire drops.

**Fix.** A node also believes an old instance that has ever told it a state, such as "warm", which that release's `KeyedCache` never reports.

**Cost.** If such an instance of a retired build moves to another node during the revocation, it is still doubted.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
