# `await` failed for a server on a Unix socket

**Found by** a model tester. It came with the fix for [an idle seeder](await-passes-for-idle-seeder.md).

**Showed as.** A server with a new thread for each short connection stayed at 0% after thousands of answers. The same code on TCP was seeded.

**Cause.** Only TCP and UDP sockets were asked, and the threads that had read were gone at the next look.

**Fix.** A service that listens on a Unix socket has had input if it has started a thread and written. Reads with `recv` are [still unseen](await-misses-recv-on-a-unix-socket.md) there.

**Cost.** Housekeeping of such a service that starts a thread and logs, three times a second, is taken for traffic.

**Test.** `faults/await-fails-on-a-unix-socket`.
