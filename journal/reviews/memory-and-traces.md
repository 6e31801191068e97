# A test of the fixes to memory and to the agent's traces

A model that wrote none of them had 25 minutes for the fixes from 642e7c48 to 3698e592. Memory limits were real control groups of version 1, unless a case says otherwise. The machine was busy, and most figures are of one run.

## Found

| Case | What goes wrong | The release before |
| --- | --- | --- |
| [overlay-in-memory-passes-for-a-disk](../bugs/overlay-in-memory-passes-for-a-disk.md) | A service is killed with a tenth spare. | Kept all packs in memory |
| [refused-scratch-file-keeps-the-whole-pack](../bugs/refused-scratch-file-keeps-the-whole-pack.md) | The same, when the disk stops taking entries. | Killed too |
| [frozen-disk-holds-up-an-instance](../bugs/frozen-disk-holds-up-an-instance.md) | Revoked code stays, and the process cannot end. | Right |
| [roomy-seeder-shares-only-hot-code](../bugs/roomy-seeder-shares-only-hot-code.md) | A pod of 1 GiB with `-Xms768m` seeds a quarter to a half of its code. | Right |
| [lingering-socket-cuts-a-seeders-exit](../bugs/lingering-socket-cuts-a-seeders-exit.md) | An exit takes 10 s, and writes no statistics. | Right |

After 3698e592 the first two were run again in a real group, with an overlay on a tmpfs, `ulimit -f`, and a disk with 1,030 MiB free. None was killed. Its fixes to the frozen disk and the lingering socket were not run again.

## Run, and held

- **An ordinary container:** a read-only root, a full tmpfs as `/tmp`, and the user `nobody`. A job that runs `javac` seeded in 768 MiB, and started warm with a tenth or 25 MiB spare. That was under G1, serial, parallel and ZGC on JDK 25, and under G1 as root on JDK 21. With `--seed` in the tight limit it stopped seeding and finished.
- **A pack of 60 MB** and a heap that fills late, with a tenth spare, on ext4 and with only a tmpfs. With 57 MiB of dirty pages to take back, the filling took up to 2.6 s, against 0.8 to 1.2 s with few or none.
- **Up to eight pauses** of 0.6 s during a start with 73 MB of entries, in 150 MiB, with the scratch file's own thread. The output was the same, and as much code went in.
- **The preloaded library** before and after jemalloc, two builds of tcmalloc, `libc_malloc_debug`, `libmemusage` and `libjsig`.
- **23 sets of options** on both JDKs, comparing the heap's and pools' limits, the properties' names, the input arguments and six flags with plain `java`'s. Two small things differ: `ThreadStackSize` shows the origin `VM_CREATION`, and a given `-Xss` comes first in `getInputArguments()`.

## Read only

`Page`, `RequestCounter` and `Sample`; `Spawn`; the metrics port; `Segments`; the check of the symbol table; and 085ba762, on clocks and Tomcat's folders. The fixes to the ciphers and to the count of redefinitions were not read.

## Leads

- Seen once: a `--seed` job with `-Xms384m` was killed in 220 MiB, just after it had stopped seeding. Plain `java` peaked at 195 in a larger group, but its heap does not fit either, so that may be luck.
- `Ports` gives a library's own threads errors after all, by reading: `sendto` with an address fails on the silent socket, and so does `epoll_ctl` for a descriptor that was replaced.
- A write to the scratch file may wait 500 ms with the blocks' monitor held, which is longer than the brake may stay on. A read from a hung disk has no bound.
- An overlay counts as dated by this machine's clock even if its lower layer is NFS or FUSE. So does a local folder whose jars are links into one.
- The preloaded library now calls `readlink`, `open` and `realloc` before any other library's constructor. One that wraps those and needs its constructor, or its variables, was not tried.
- `--counter` used to take any URL that the JDK reads, such as `file:`. The upgrade step should name more than `https`.
- Not tried: version 2 of control groups with a real kernel limit, swap, a slow disk, and a large real service.
