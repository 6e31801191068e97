# async-profiler crashed the JVM as it stopped

**Found by** two model developers who profiled starts with async-profiler 4.1 and 4.3. [The fix for version 3.0](profiler-cannot-start-beside-the-agent.md) had caused it.

**Showed as.** SIGSEGV in `PerfEvents::stop`, in seeders and instances.

**Cause.** The profiler makes the JVM's table of imports writable once, and writes there again as it stops. That table lies in the part that the loader seals, with the vtables. After each change of a vtable we made that whole part read-only.

**Fix.** There `machine/Segments` opens only the one page, and seals it again only if it was sealed. A `futex` call that adds 0 to a word tells that without a fault. The loader has had all those pages writable, so the kernel joins them again.

**Left.** The text still gets its access back as a whole. We know of no tool that leaves a page of it writable and relies on that.

**Cost.** One more system call for each change of a vtable, and smaller calls of `mprotect`.

**Test.** `faults/agent/agent-seals-a-profilers-page`, which we saw fail without the fix.
