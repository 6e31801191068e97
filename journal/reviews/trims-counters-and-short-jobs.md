# Trims, the reader of `--counter`, and short jobs

A model that had not written them tested 36c680fc, 3e229a92 and bf1e0196, on three cores of a busy machine.

**Found: counting free blocks stalls a service that the trim did not.** With 2 million free blocks of 200 bytes, the worst `malloc` took 2,074 ms, against 0.1 ms at 160ad050. The count [now stops](../bugs/trim-holds-up-a-service.md) once it is over 50,000. One long count remains if so many are freed at once: it took 0.9 s of CPU time in that program.

**Found: a control blamed its memory.** It stops bidding, so its first verdict on its room stood for good. With an empty cache, it said after 14 quiet seconds that it had ended before its memory stopped growing. It now says nothing, and `short-job-in-a-tight-container-says-nothing` checks that.

**Held.**

- Seeders with jemalloc and with tcmalloc, on JDK 25 and 21, counted and ended with 0. No older glibc was tried.
- `seeder-outgrows-its-container` and `stopped-seeder-outgrows-a-late-heap` were right. No fragmented heap was tried in a tight container, where the code trims as before.
- Beside a page that hangs, standard error closed 17 ms after a `kill -9` of the seeder, and 1,001 ms at 160ad050. It closed within 10 ms of an exit, also with no standard input and with SIGCHLD ignored. `savings-miss-a-slow-build`, which gives `--counter` to controls, passed.
- The new line did not appear with a seeded build, or with the cache away.
- The new unit tests fail on the code of 160ad050, with `giveBackIfQuick` added as another name for `giveBack`.
