# `await` misses `recv` on a Unix socket

**Found by** a model tester. It came with the fix for [an idle seeder](await-passes-for-idle-seeder.md), which was worse: that opened the gate, and this shuts it.

**Shows as.** A service on Netty's native transport, with all its requests on a Unix socket, stays at 0%. A seeder that gets them by TCP, or through the JDK's channels, matures.

**Cause.** The kernel's counts of reads leave out `recv`, and a Unix socket has neither a counter nor a time of its last data.

**What failed.** Setting a large `SO_PEEK_OFF` on the socket, which the kernel lowers by each byte that is received. In a test on a pair of sockets it counted right,
but `MSG_PEEK` then found nothing, so it changes what the service reads.

**Left to try.** A hook on the C library's `recv`.

**Test.** `faults/seeding/await-misses-recv-on-a-unix-socket`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.
