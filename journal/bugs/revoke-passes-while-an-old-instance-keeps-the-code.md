# `revoke` passed while an instance of ad5bf258 kept the code

**Found by** a model tester.

**Showed as.** It printed "0 of 0".

**Cause.** That client hangs up when it is refused, and the census counted open connections.

**Fix.** Nodes know an instance by the random start of its nonces, which every release has. It counts for as long as it keeps asking. See [the design](../accounting-for-revoked-code.md).

**Cost.** `revoke` waits up to 4 s after an instance has ended. `status` still leaves such old instances out.

**Since then.** Nodes refuse clients of ad5bf258 and earlier, and the case went with that.
