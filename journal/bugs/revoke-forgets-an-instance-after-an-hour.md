# `revoke` forgets an instance after an hour of silence (open)

**Found by** a model, by reading.

**Shows as.** `revoke` exits with 0 while a frozen instance has the code.

**Cause.** A node keeps each instance's last word for an hour.

**Fix.** None was built. Without that limit, one dead host would fail each `revoke` of its build for good, as the nodes do not remember `--ended`.

**Test.** `faults/client/revoke-forgets-an-instance-after-an-hour`, which is expected to fail.

**A lead.** In one run under `checks.stall`, the instance was missing after half an hour already; in four plain runs it was not. The cause is not known. It may have been frozen [between a poll that it had reset and its next one](replaced-client-fails-revoke.md).
