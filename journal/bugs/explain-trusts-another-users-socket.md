# Another user answered `explain --pid`

**Found by** a model tester, at e0f0cbc.

**Showed as.** A user who had made `/tmp/.fleetwarm-PID` first put their own text on the operator's terminal.

**Cause.** The command believed whoever listened there. The service also deleted `explain` through that path, whoever owned it.

**Fix.** The command compares the socket's peer with the owner of the process. The service deletes only in a folder of its own user that is no link.

**Cost.** None. While another user holds the folder, `explain` says so and has no answer.

**Test.** `faults/agent/explain-trusts-another-users-socket`, which now waits for conditions and demands the refusal.
