# A seeder that fails undoes a stopped one's share

**Found by** a model, as the limit of [an earlier fix](failed-seeder-undoes-anothers-share.md).

**Shows as.** On the stock JVM, one seeder matures and is stopped by a signal. Another of its name, which started before that and had no input on a socket, then fails. The build stays at 0% until it is seeded again.

**Cause.** The failure opens a new round, and only a seeder that succeeds stores its share beyond that.

**Left to try.** Call `keepSeeded` after a signal too. It was not coded: if two seeders are in [a long boot](await-passes-for-a-long-boot.md), and one is stopped and the other fails, `await` would pass.
It would also give every mature seeder one more note to save after its signal.

**Test.** `faults/seeding/failed-seeder-undoes-a-stopped-ones-share`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.
