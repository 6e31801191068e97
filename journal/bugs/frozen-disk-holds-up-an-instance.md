# A frozen disk held up an instance whose service never uses it

**Found by** a model tester, at ba4501d7. [The file for waiting entries](../one-owner-for-memory.md) had caused it.

**Showed as.** The file system of `/var/tmp` was frozen, as for a snapshot, while more than about 5 MiB of entries arrived. The instance kept revoked code, and its process stayed for over 20 s after SIGTERM. With a disk whose reads hang, `revoke --expect 1` failed after 20 s.

**Cause.** A thread of the service's process wrote and read that file. The kernel's wait for a frozen disk cannot be interrupted, so the process cannot end. The thread that reads is also the one that drops revoked code.

**Fix.** `wire/Keeper` runs `heap.so` as a program, which makes the file and all changes to it, and closes it last. It gets each chunk through a file in memory, and a caller waits half a second at most. The instance only reads, with `RWF_NOWAIT`. If a page has not come after 2 s, it starts its tables anew without a disk.

| Option | Verdict |
| --- | --- |
| A thread of its own, which came first | It lets the code go, but not the process. |
| `RWF_NOWAIT` for writes, AIO, or a mapping | Not built. From memory of the kernel's source, each waits for a frozen disk all the same. |
| `MADV_FREE`, and no disk | Not built. It alone would close the bug everywhere, and delete the file. But Keycloak's 100 MB would count as resident again, and a tight pod would lose its pack when the kernel takes the pages. |
| A clone that shares our memory | Not built. It needs no copy, but `pgrep -f` would find two services, and a stuck one would keep the whole heap. |
| **A program of its own** | Chosen |

**A wrong guess.** We expected the last `close` of a deleted file to wait for a frozen ext4 too. On Linux 7.3 it does not. The keeper still closes last, since we believe that older kernels do wait. The old case also took a line of the client's thread for proof that the code was gone, so it could not see a read that hangs.

**Left.** The keeper itself is stuck until the disk is back. So whoever waits for all of a container's or a unit's processes still waits, though the service's ports, locks and memory are free. If `java` is a container's first process, the keeper is a thread, because an orphan would be the service's child and the kernel would wait for it anyway. An overlay has no `RWF_NOWAIT`, so a read there still waits.

**Cost.** While the file exists: one more process of a few pages, two more descriptors, and 1 MiB of shared memory. Each chunk is copied once more. On one core a pack of 60 MB took 322 to 375 ms against 341 to 456 before, in five alternating runs.

**Tests.** `faults/agent/frozen-disk-holds-up-an-instance` and `hung-read-delays-a-revocation` run only by hand, since a killed run leaves a frozen device or a control group. `service-writes-our-file-itself` is their quick form. We saw all three fail without the fix.
