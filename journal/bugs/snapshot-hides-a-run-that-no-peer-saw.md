# A snapshot hides a run that no peer saw

**Found by** a model, by reading, and repeated by another.

**Showed as.** A node is stopped cleanly, starts while it is cut off, and goes back to a snapshot of that stop. An instance asked only that node, was refused, and has ended. `retire --unused-for` then listed its build.

**Cause.** A clean stop was noted on the disk alone. After the snapshot, the disk and all peers are exactly as if the node had been down.

**Fix.** A start is a [gap](../lost-uses.md#snapshots) unless it can prove that it is the first since a clean stop. The stop leaves a ticket where no snapshot of a disk reaches: an empty file in `/dev/shm`, or in the runtime directory of systemd, which is named after the run. The next start deletes it before it listens, so it is good for one start.

**Cost.** A reboot and a new pod have no ticket, so they now pause expiry for the policy's time, as a crash does. On Kubernetes that is every upgrade and every drained host. Where those come more often than the policy's time, expiry needs `--ignore-lost-uses`. The upgrade from 160ad050 pauses it once. A node that never starts again leaves its empty file until the next reboot.

**What stays.** A snapshot of a whole running machine brings its memory back, and the ticket with it. So does a run in between on another machine, or of 160ad050.

**Ways that are no fix**

- To count only what a ready node has answered closes the case by its wording. It counts fewer uses than today, and contradicts six cases.
- The files' change times would show a copy in place, which is how the case stands in for a snapshot. A real snapshot of the device brings those times back too.
- A gap only after a long absence needs a node that takes no request in its first minutes, and those requests are then not counted either.
- The peers cannot keep the ticket, since a run that is cut off could not spend it.
- A gap at every start needs no ticket, but would pause expiry for a mere restart of the process too.

**Test.** `faults/cluster/snapshot-hides-a-run-that-no-peer-saw`. `removed-member-takes-its-uses-along` demands that a clean restart leaves no gap.
