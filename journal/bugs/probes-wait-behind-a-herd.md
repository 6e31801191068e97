# Probes, fetches and commands waited behind a herd

**Found by** a model, in `faults/cluster/thrice-the-calm-load-stops-the-cache`.

**Showed as.** Under three times the calm herds, `/ready` went unanswered for over 2 s at every node, and a fetch took 3.2 s.

**Cause.** Starts shared the door's urgent line, and a fleet sends those all at once.

**Fix.** Starts have a line of their own. So do long requests that are not marked as urgent, which are mostly reports.

In one run each, the worst start then fell from 5.6 to 2.2 s, and the worst fetch to 2.2 s. `/ready` was still late at times, probably in the kernel's queue.

**Cost.** A loop's round can take 64 more connections.

**Test.** `DoorTest.probe_behindAHerdOfStarts...`.
