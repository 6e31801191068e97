# A retire dropped a build that was pinned meanwhile

**Found by** a model tester, at e0f0cbc.

**Showed as.** `pin` succeeded while `retire --keep-last` worked through other builds, and the build was dropped.

**Cause.** The tool read the pins once, at its start. And a `pin` that met a new epoch went on in that one.

**Fix.** Every member tells of its pins while it holds the build, and takes none until [the members' vote](failed-retire-drops-later-saves.md) is over. The tool then also spares a build that has got a new name, or a use within `--unused-for`. A pin is saved only in the epoch that its tool saw.

**Cost.** That of the vote.

**Test.** `faults/cluster/retire-misses-pin`, which now pauses the retire for the pin, `RetentionTest`, and the simulation's pins.
