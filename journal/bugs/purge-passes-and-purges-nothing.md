# A purge of a build that was not revoked passed

**Found by** a model tester.

**Showed as.** It printed "is not revoked", exited with 0 and left the code.

**Cause.** The command fell back to a plain lift.

**Fix.** It fails before it purges anything, unless every build of the name is revoked.

**Cost.** A purge that is repeated exits with 1.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
