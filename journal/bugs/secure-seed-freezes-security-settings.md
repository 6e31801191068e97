# The client's random numbers fixed the service's security settings

**Found by** a model tester, whose script was lost. The case was written again from its name, and fails at e0f0cbc.

**Showed as.** With `-Djava.util.secureRandomSeed=true`, a `java.security.properties` file that `main` named was ignored, so TLS 1.2 stayed on.

**Cause.** With that property `ThreadLocalRandom` seeds itself from `SecureRandom`, which starts `Security`. The client used it to pick a node.

**Fix.** The client has a `Random` of its own.

**Test.** `faults/agent/secure-seed-freezes-security-settings`.
