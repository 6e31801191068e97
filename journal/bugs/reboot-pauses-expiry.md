# A reboot pauses expiry

**Found by** a model that was asked to judge b6aa6f2d. No release had it.

**Showed as.** After a clean stop, a node started on a rebooted machine or in a new pod. No build then expired for the policy's whole time. Where hosts are drained weekly and the policy says 30 days, nothing would ever expire, and the nodes would fill and refuse new releases. Each node that was stopped for good also left a file in `/dev/shm`: a day's tests left 2,973.

**Cause.** To close [a snapshot's loss](snapshot-hides-a-run-that-no-peer-saw.md), a clean stop left a ticket in the machine's memory, and every start without one was a gap.

**Fix.** The start leaves the file, and finding it is the gap. So a gap needs evidence, and a machine that knows nothing trusts its disk, as 160ad050 did.

**Cost.** [A snapshot together with a reboot](snapshot-and-reboot-hide-a-run.md) again hides a run that no peer saw. That takes a restore, which the runbook forbids, and costs a build whose only use in the policy's time got no code. The pause took plain use, and cost every new release.

**Test.** `faults/cluster/reboot-pauses-expiry`.
