# Revoked code ran on in a shutdown hook

A second model tester found [the bug of a draining instance](revoke-misses-a-draining-instance.md) too. That entry has the cause, the fix and its cost.

**Test.** `faults/client/revoked-code-runs-on-in-a-hook`.
