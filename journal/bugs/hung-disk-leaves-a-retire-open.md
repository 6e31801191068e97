# A hung disk left a retire open, and its build saved nothing

**Found by** the long record of faults, in which two publishes were not saved in 30 s.

**Showed as.** A member's disk hung between its hold and its vote. The others had voted, and acknowledged no publish of that build until the disk was back.

**Cause.** The member told its peers of a vote, and of a hold's end, only once that was durable. So it showed a hold for as long as its disk hung.

**Fix.** A vote that no peer can have heard of lapses as its hold would, after 5 s, and the member says so at once. If the vote reaches the disk after all, it is one of a failed attempt, as an old disk's would be. A member that does not answer at all was [still waited for](open-retire-keeps-its-build-from-saving.md).

**Test.** `VotesTest`, the control of `faults/cluster/open-retire-keeps-its-build-from-saving`, and `SimulationTest`, in which 2,000 schedules with such hangs broke no promise.

**Cost.** A retire fails if a member's commit takes over 5 s.
