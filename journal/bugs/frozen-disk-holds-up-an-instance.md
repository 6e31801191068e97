# A frozen disk holds up an instance whose service never uses it (open)

**Found by** a model tester, at ba4501d7.

**O25, J2, J17. Revoked code stays, and an exit hangs.** The instance is in touch with the nodes, but does not drop revoked code. After SIGTERM its process stays until the disk is back.

**Trigger.** The file system of `/var/tmp` is frozen, as for a snapshot, while more than about 5 MiB of entries arrive. The case uses `fsfreeze` on a loop device of its own. No page need have been dropped.

**Cause.** The follower's thread creates and writes the `ScratchFile` itself, inside `NativeBlocks.put`, and holds that object's monitor meanwhile. So it reads no more of the feed. The gate's thread blocks on that monitor as soon as it reads a block, and by reading it then does not release the brake either (J23). The kernel's wait cannot be interrupted, so the process cannot end.

**Seen.** The code stayed for over 20 s, and the process for over 20 s after SIGTERM. An instance beside it on another disk dropped the code and ended. The release before is right here, as it wrote no such file.

**Half fixed.** A thread of the file's own now makes all changes to it. A caller waits half a second for a write, and then keeps the chunk in memory, within [the budget for no disk](refused-scratch-file-keeps-the-whole-pack.md). So the instance drops revoked code. The process still cannot end while that thread is in the kernel, and we know of no write that a frozen file system refuses at once. A read of a page that the kernel has dropped also still waits for a disk that hangs.

**Test.** `faults/agent/frozen-disk-holds-up-an-instance`, an expected failure. It runs only by hand, since a run that is killed would leave its loop device frozen.
