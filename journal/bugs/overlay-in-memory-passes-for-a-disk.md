# An overlay that writes to memory passes for a disk

**Found by** a model tester, at ba4501d7.

**B1, B9. Crash.** A warm instance is killed under a limit that leaves plain `java` a tenth spare, which is what `docs/memory.md` asks for.

**Trigger.** `/var/tmp` lies on an overlay whose upper layer is a tmpfs with 1 GiB free, as where a container's root is kept in memory. The pack is large, and the service fills its heap after it has arrived.

**Cause.** `ScratchFile.DISKS` takes every overlay for a disk, and `statfs` does not tell what lies below one. The file's pages are then shared memory, which the kernel cannot take back without swap. `NativeMemory.residentBytes` leaves them out, so `Thrift` gives none of them back when the room is tight.

**Seen.** In a real group of version 1 with 356 MiB, a pack of 60 MB became 57 MiB of `shmem`, and the service ended with 137. With `/var/tmp` on ext4, or on a tmpfs itself, it ended with 0. The release before kept every pack in memory, so this is a gap in that fix.

**Fix.** The new file must answer `FS_IOC_FIEMAP`, which an overlay passes on to its upper layer, and which no tmpfs has. Otherwise [its writes count as refused](refused-scratch-file-keeps-the-whole-pack.md).

**Test.** `faults/agent/overlay-in-memory-passes-for-a-disk`.

**Cost.** ZFS, and any sandbox that lacks that call, count as no disk.
