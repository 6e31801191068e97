# Callers that did not read stopped a node

**Found by** a model tester.

**Showed as.** About 180 unread answers to `GET /metrics` used up the direct memory.

**Cause.** Only fetches and long lists of segments were charged to the budget.

**Fix.** `Connection` charges every answer of more than 256 bytes as it writes it, and says 503 if there is no room. An unread answer is displaced as [a slow body](any-key-can-hold-the-room-for-bodies.md) is. At most 16 scrapes wait for a worker.

**Cost.** A scrape can get 503 while such callers fill the room.

**Test.** `faults/cluster/unread-metrics-stop-a-node`.
