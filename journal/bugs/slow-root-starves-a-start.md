# A slow disk under a root starved the service

**Found by** a model that tested [the right of way](../right-of-way.md), before any release had it.

**Showed as.** A service shared its core with a busy process. A lease kept one class file of its class path, which it never loads, from being read. Its boot of 1,500 methods took 17.5 and 16.9 s. Without the lease it took 16 and 9 ms, and before the right of way 15 and 9 ms with the lease.

**Cause.** The thread that hashes the build had the right of way while it waited for the disk. Each report of the interpreter yielded four times, and each yield gave the neighbour a whole turn. A cold disk or a file server has the same effect for as long as the hashing takes.

**Fix.** Hashing has no right of way. Setting the hooks and installing keep it.

**Test.** `agent/slow-root-starves-a-start` counts how often the boot's thread leaves its core: 5,580 times before, and once now.

**Cost.** Not measured. The yields for all of the agent's work before the pack, of which hashing is a part, were worth about 60 of 5,000 ms.

**What remains.** The installing thread keeps its right of way if it waits for a page from a disk, or moves to another core amid one round of its work. Neither was tried.
