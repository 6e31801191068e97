# A quick replacement of all members strands idle clients

**Found by** a model tester.

**Showed as.** Three nodes were added, and the founders removed and stopped, within 3 s. Two clients of five then knew only dead addresses.

**Cause.** A client learns the members from answers, and an idle one waits up to 20 s for its next. It asks again once a removed node has missed a heartbeat, but by then that node was stopped.

**Fix.** `members remove` returns only six heartbeats after the last removal.

**Cost.** 3 s for each `members remove`. A client that is paused or cut off for the whole change still needs a new address. The case failed before the fix, but shows the bug only if the change is quick.

**Test.** `faults/client/quick-replacement-strands-idle-clients`.
