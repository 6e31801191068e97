# early-exit-behind-a-proxy-fails-revoke

Another model tester found [this bug](brief-instance-behind-a-proxy-fails-revoke.md) too. `faults/client/early-exit-behind-a-proxy-fails-revoke` is that tester's case, and is expected to fail.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
