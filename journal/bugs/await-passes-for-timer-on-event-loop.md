# `await` passed for a timer on an event loop

**Found by** a model tester, in [an earlier fix](await-passes-for-idle-seeder.md).

**Showed as.** A seeder with no traffic matured on a timer of a tenth of a core, if Netty's event loop ran it.

**Cause.** The loop waits for its next timer in `epoll_wait`, as it does for input, and so was awake at every look.

**Fix.** A thread that waits in the kernel counts only if input came before six of a spell's eight looks. Input is a read by one of the service's threads, other than an event loop's
8-byte wake-up, or data on one of its TCP or UDP sockets, which shows `recv` and io_uring too. For connections that come and go between two looks, it is enough that the service listens
and has written, and its network namespace has accepted one.

**Cost.** Four times a second a seeder asks each descriptor, and reads up to two files in `/proc` for each thread. Fewer than about five requests a second count only if they keep half a core busy.
Where the kernel keeps no counts of reads, any thread that ran is taken to have read.

**What failed.** Asking only the open sockets. Netty's native transport, with a connection for each request, then stayed at 0%: `faults/seeding/await-counts-short-connections`.

**Tests.** `faults/seeding/await-passes-for-timer-on-event-loop`, `TrafficTest`, and `faults/seeding/await-counts-each-way-of-input` for servers on virtual threads, NIO2 and UDP, which passed before too.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
