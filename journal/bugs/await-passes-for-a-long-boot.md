# `await` passed for a seeder that died in a long boot

**Found by** a model tester.

**Showed as.** A service built an index for 20 s, and then failed before it opened a port. `await` said "seeded, 96%".

**Cause.** The boot counted as a computation without pause, and on the stock JVM a share stayed whatever the exit.

**Fix.** A seeder that ends without success or a signal takes its shares back, unless its sockets have had input.
While such a boot runs, or if it loads from a socket, it [cannot be told from work](await-passes-for-a-timer-that-reads.md).

**Cost.** A batch program without sockets that does not end well is now at 0% however mature it was, and so are others of its name that [a signal has stopped](failed-seeder-undoes-a-stopped-ones-share.md) since it started.

**Test.** `faults/seeding/await-passes-for-a-long-boot`.
