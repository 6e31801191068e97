# async-profiler 3.0 could not start beside the agent

**Found by** a model tester, at 160ad050.

**Showed as.** Once a node had answered, a service that started the profiler got `Could not set dlopen hook`.

**Cause.** Linux keeps a private page that has once been writable as a mapping of its own. Our hooks left the text of `libjvm.so` in over 40 pieces, and the profiler takes one piece for the library. The C library's table of symbols was in pieces too, and pages of the JVM's vtables stayed writable.

**Fix.** `machine/Segments` makes the whole segment writable for each change, and then gives it its access back. The agent and `heap.so` both use it. Both libraries now have the mappings that they have under plain `java`.

To open the whole segment once, and single pages from then on, would be quicker. But a profiler that starts during a change would still find pieces. Writing through `/proc/self/mem` changes no mapping, but a kernel may forbid it. We built neither.

**Cost.** An instance's start makes 104 such calls of `mprotect`, nearly all on the agent's thread. Under `strace` on a crowded machine they took 14 to 28 ms together. The text [now stays open](../a-warm-starts-remainder.md#what-was-kept) while the tripwires are laid, which spares most of that. The kernel counts the text's 17 MB as committed memory, which matters only with `vm.overcommit_memory=2`.

**Tests.** `faults/agent/profiler-cannot-start-beside-the-agent`, and `service-reads-the-agents-changes`, which compares the mappings.
