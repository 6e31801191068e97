# A relay with a thin link held code back

**Found by** a model, by reading. Another model reproduced it.

**Showed as.** With 20 followers and an idle node, a pack of 12 MB took 2.55 s through a relay whose link carried 5 MB/s.

**Cause.** An instance cannot see whether its relay's link is thin or the nodes' links are full. It assumed the latter, and allowed 2 MB/s.

**Fix.** It now finds out. Once the relay is 100 ms behind, `Shortcut` has it time one segment from the node, and go on there while that is twice as fast. The same pack then took 0.41 s, in one run on a busy machine. In a herd it never leaves the relay for that, so it returns when the nodes' links fill.

**Cost.** In a herd that fills the links, each instance asks the node for a segment or a few in vain, and spare room on the links gets used. A relay that is up to half as fast as the node is still waited for. `lab herd relays` was run only with four hosts, three nodes of 30 Mbit/s and a pack of 7 MB, on three busy cores. The last pack came after 3.5 s with the fix and 3.2 s without. When a node died, it was 3.7 and 4.6 s. Those are single herds, in which only one client of 20 makes trials. With 24 real clients on busy cores, [a tester](../reviews/thin-relays-and-guests.md) saw the node send 118 MB in place of 77, in one run of each.

**Test.** `faults/client/thin-relay-holds-code-back`, which failed without the fix, and `ShortcutTest` for the times.
