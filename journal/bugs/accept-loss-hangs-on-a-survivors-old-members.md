# Added members never came back after an accepted loss

**Found by** a model tester.

**Showed as.** Three nodes grew to five while one was down, and the other four then lost their disks. With `--accept-loss`, only the three founders became ready.

**Cause.** No disk recorded the change any more, and `--peers` alone adds no member.

**Fix.** A node that has just accepted the loss of a majority does what `members add` would, for the names in its `--peers` that the roster neither has nor has removed. It tries for ten minutes. Taking the new list at once was not built, as it would bypass the ballots that keep two rosters apart.

**Cost.** Such a node also adds a listed node that was never a member, if that runs on an empty folder. A survivor that missed a *removal* still waits for the removed member, since nothing says that this has no entries. docs/repairs.md has the step for that.

**Test.** `faults/cluster/accept-loss-hangs-on-a-survivors-old-members`, which failed without the fix.
