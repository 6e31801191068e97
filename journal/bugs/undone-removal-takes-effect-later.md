# An undone removal took effect later

**Found by** a model tester, at 5a990681.

**Showed as.** `members add` exited with 0 after an interrupted removal, and the next change removed that node.

**Cause.** With nothing to add, the command left the saved proposal alone.

**Fix.** It now finishes such a proposal and reverses it. If it finds none, it closes all earlier ballots. See [a change is tried first](../a-change-is-tried-first.md).

**Cost.** A command that changes nothing stores two ballots.

**Test.** `faults/cluster/undone-removal-takes-effect-later`.
