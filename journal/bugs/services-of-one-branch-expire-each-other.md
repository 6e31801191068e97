# Two programs under one launcher and one branch expired each other

**Found by** a model tester, who was given [the definition of a release](../a-release-defined-once.md) to break.

**Showed as.** Both ran under Tomcat's main class with the name `main`, and `expire` dropped one's only build.

**Cause.** Expiry took any name for a service's, where `revoke` asks whether it names one.

**Fix.** A launcher's builds compete only under a name that does. Others are kept, with the warning.

**Test.** `faults/cluster/services-of-one-branch-expire-each-other`, which failed before the fix.

**Cost.** A launcher's builds that are all named `pay` no longer expire.
