# finished-seeders-exit-leaves-a-purged-build-unseeded (open)

**Found by** a model.

**Shows as.** A finished seeder tells the nodes so again as it exits, so after a purge and a restart the empty build counts as seeded, and no new instance seeds.

Class: P (an empty build counts as seeded, and its fleet starts cold)

Takes: plain use: `revoke`, `revoke --lift --purge`, and then SIGTERM for the old chosen seeder, which itself asks for a restart.

Promise: D1; docs/runbook.md, Take bad code out: "the next instances to start seed the build anew".

Shows: the next instances are told that no seeder is needed, never ask again, and the build has 0 entries. Only reports of a lack and yet more starts can mend that. If the old seeder gets SIGKILL instead, they seed.

Cause: `Candidacy.close` sends the bidder's last stance once more, and `Bidder.report` never changes `DONE` to `QUIT`. A bid names neither epoch nor round, so `Election.leave` finishes the new epoch's election.

**Fix.** None yet.

**Test.** `faults/seeding/finished-seeders-exit-leaves-a-purged-build-unseeded`, which is expected to fail.
