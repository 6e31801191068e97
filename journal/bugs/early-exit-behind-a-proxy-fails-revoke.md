# early-exit-behind-a-proxy-fails-revoke

Another model tester found [this bug](brief-instance-behind-a-proxy-fails-revoke.md) too. `faults/client/early-exit-behind-a-proxy-fails-revoke` is that tester's case, and is expected to fail.
