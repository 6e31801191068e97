# Our child process kept sockets that the service had closed

**Found by** a model tester, at 160ad050.

**Showed as.** With `--counter`, a closed port could not be bound again, and a caller got the end of its answer late.

**Cause.** `wire/Child` listed `/proc/self/fd`, and had `posix_spawn` close those numbers. Whatever the service opened in between was inherited, as the JDK's sockets lack close-on-exec.

**Fix.** The counter is now read with no child. `--while` and a seeder's teller still start one, so `wire/Spawn` uses `vfork`, and the new process lists and closes what it has. `posix_spawn_file_actions_addclosefrom_np` would be one call, but needs glibc 2.34. To close every number up to the limit takes a million calls in a usual container.

**What remains.** The child holds the descriptors from the `vfork` until it has closed them, as one of `ProcessBuilder` does. With no `/proc`, no child starts, where it used to inherit everything.

**Tests.** `ChildTest` starts 50 children while a thread opens files. Before the fix, one of them inherited 20. `faults/agent/counters-reader-keeps-the-services-sockets` passes too. It starts no child any more, takes two minutes and judges by the clock, so it runs only by hand.
