# `await` passes for a timer on an event loop (open)

**Found by** a model tester, in [an earlier fix](await-passes-for-idle-seeder.md).

**Shows as.** A seeder with no traffic matures on a timer of a tenth of a core, if Netty's event loop runs it.

**Cause.** The loop waits for its next timer in `epoll_wait`, as it does for input, and so is awake at every look.

**Why it stays.** The seeder would have to see that input came. The kernel's counts of reads miss `recv` and io_uring, which Netty's native transports use, so such a service would never be seeded.
Asking each of the service's sockets for the time of its last data might do, and was not tried.

**Test.** `faults/await-passes-for-timer-on-event-loop`, which is expected to fail.
