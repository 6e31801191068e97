# Revoked code ran on in a shutdown hook

A second model tester found [the bug of a draining instance](revoke-misses-a-draining-instance.md) too. That entry has the cause and the fix.

**Cost.** The agent's part of an exit comes after the service's hooks, and not beside them. The delay was not measured.

**Test.** `faults/client/revoked-code-runs-on-in-a-hook`.
