# A snapshot hides a run that no peer saw

**Found by** a model, by reading, and repeated by another.

**Showed as.** A node is stopped cleanly, starts while it is cut off, and goes back to a snapshot of that stop. An instance asked only that node, was refused, and has ended. `retire --unused-for` then listed its build.

**Cause.** A clean stop was noted on the disk alone. After the snapshot, the disk and all peers are exactly as if the node had been down.

**Fix.** Before it listens, a start leaves a mark where no snapshot of a disk reaches: an empty file in `/dev/shm`, or in the runtime directory of systemd, which is named after the run before it. A start that finds its mark there already is a [gap](../lost-uses.md#snapshots). The marks go once a peer has read the run, since that peer can then tell.

**Cost.** A node that is deleted before any peer has seen its last start, or is set back past two such starts, leaves an empty file until the next reboot.

**What stays.** [A reboot or a new pod loses the mark](snapshot-and-reboot-hide-a-run.md).

**Test.** `faults/cluster/snapshot-hides-a-run-that-no-peer-saw`.
