# A retire that failed dropped later saves

**Found by** a model tester, at e0f0cbc.

**Showed as.** A partition left `retire` with one node, and it failed. The majority then saved an entry and a pin. When the partition healed, both were dropped.

**Cause.** Any one node raised the epoch on request, and its peers pulled that.

**Fix.** Retiring takes two steps, and every member takes each (`RetireAttempt`, `Retirements`).

1. Each node *holds* the build: it acknowledges no publish of it, draws a token, and tells of its pins. A hold ends after 5 s, or with the process.
2. If none has a pin, the tool sends all tokens. A node that still holds turns that into a durable *vote*.

Nodes tell their peers of holds and votes. One that sees every member's vote raises the epoch. One that sees a confirmed member with neither withdraws its vote. A save after the holds needs a node whose hold has ended, and that node can no longer vote. No clock takes part in this.

That all have voted must outlast a lost disk. So a node takes over the votes of a majority before it is confirmed, and votes count only if each voter knew the others' incarnations.

A lost answer looks like a lost request, so a retire whose votes were sent can fail and still drop the older entries. No protocol can avoid that, and the tool says when it is so. Nodes also [remember a failure](old-vote-revives-failed-retire.md), since a withdrawn vote can come back on an old disk.

**Cost.** `retire` needs every member, and this release's tool. A build saves nothing during a retire, for up to 5 s if the tool dies, and until the members meet again if a majority is cut off with open votes.

**What failed.** Two designs, on paper. If the tool counts the votes, its last request can be held up while a voter's disk is replaced. If only confirmed nodes vote, a node with no room to catch up blocks the retire that makes room.

**Test.** `faults/cluster/failed-retire-drops-later-saves`, which now cuts after each step, `VotesTest`, and the simulation and `lab faults`, where no retire may drop a later save. Tests that retired with a node down now expect that to drop nothing.
