# early-exit-behind-a-proxy-fails-revoke

Another model tester found [this bug](brief-instance-behind-a-proxy-fails-revoke.md) too.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
