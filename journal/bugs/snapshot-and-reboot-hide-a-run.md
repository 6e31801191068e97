# A snapshot and a reboot hide a run that no peer saw (open)

**Found by** a model, by reading. It is what [a fix](snapshot-hides-a-run-that-no-peer-saw.md) leaves.

**Shows as.** A node is stopped cleanly, starts while it is cut off, and goes back to a snapshot of that stop, after a reboot or in a new pod. An instance asked only that node, was refused, and has ended. `retire --unused-for` then lists its build. An instance that still runs counts again at its next poll.

**Cause.** The disk, the machine and all peers are exactly as after an ordinary reboot.

**Why it is open.** As nothing tells the two apart, either both pause expiry or neither does. The first was built, and [was the worse bug](reboot-pauses-expiry.md).

**Ways that are no fix**

- To count only what a ready node has answered, or to take no request until a peer has seen the run, closes the case by its wording. The same instance is turned away and the same build is dropped. It counts fewer uses than today, and contradicts six cases.
- The peers cannot vouch for the absence: a node that is cut off and one that is down look alike to them.
- The files' change times would show a copy in place, which is how the case stands in for a snapshot. A real snapshot of the device brings those times back too.
- A gap only after a long absence needs a node that takes no request in its first minutes, and those requests are then not counted either.

**Test.** `faults/cluster/snapshot-and-reboot-hide-a-run`, an expected failure.
