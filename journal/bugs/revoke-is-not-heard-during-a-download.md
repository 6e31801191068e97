# A revocation was not heard during a download

**Found by** a model tester.

**Showed as.** Over a slow link, a client installed revoked code for 14 s.

**Cause.** Only the head of an answer told of it.

**Fix.** Once an answer has taken a second, `RevocationWatch` asks beside it every second.

**Cost.** A thread, a connection and a request a second during such a download. Through a relay it [at first started only between two segments](relay-holds-up-a-revocation.md).

**Test.** `FollowingTest`, and over sockets `faults/client/revoke-is-not-heard-during-a-download`.
