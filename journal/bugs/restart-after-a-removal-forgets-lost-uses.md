# restart-after-a-removal-forgets-lost-uses (open)

**Found by** a model.

**Shows as.** If the nodes restart within 5 s of a failed member's removal, they forget that its uses are lost, and retire --unused-for drops a build that was just used.

Class: L (a build that was just used is dropped)

Takes: a member that is cut off with an instance, fails and is removed, and then a stop of all other nodes within 5 s of the removal. SIGTERM is enough.

Promise: O10; docs/retiring.md: after a failed node is removed, "every build counts as possibly used until that moment".

Shows: `retire --unused-for` drops the build, with a time that is 8 s longer than the age of its last use. If the nodes restart 7 s later, it stays.

Cause: `Gaps.parting` is only in memory for the 5 s before a gap is noted. A new process begins with the new members, so it never looks at the removed seat's shift.

**Fix.** None yet.

**Test.** `faults/cluster/restart-after-a-removal-forgets-lost-uses`, which is expected to fail.
