# `revoke` forgets an instance after an hour of silence

**Found by** a model, by reading.

**Shows as.** `revoke` exits with 0 while a frozen instance has the code.

**Cause.** A node keeps each instance's last word for an hour.

**A lead.** In one run under `checks.stall`, the instance was missing after half an hour already; in four plain runs it was not. The cause is not known. It may have been frozen [between a poll that it had reset and its next one](replaced-client-fails-revoke.md).

**Fix.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).
