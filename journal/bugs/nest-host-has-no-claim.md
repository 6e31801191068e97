# A nest's host had no claim

**Found by** a model tester, at e0f0cbc.

**Showed as.** Shared code read a private field, though the instance's host no longer listed the two classes.

**Cause.** A shape says which host a class names, and not whether that host admits it.

**Fix.** The claim `Nestmates` waits until the VM has settled both classes' hosts, and compares them. Claiming the host's shape would miss one that failed to
load once and came later.

**Cost.** Such an entry waits for the first private access between the two. [Measured with the other fixes to the claims](../stricter-claims.md).

**Test.** `faults/claims/nest-host-has-no-claim`, `SafeguardsIT`.
