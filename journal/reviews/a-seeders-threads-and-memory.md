# A seeder's threads and memory

A model that wrote neither tested [more threads for C2](../a-seeders-time.md) and [a seeder's memory](../a-seeders-memory.md), on a crowded machine.

**Found and fixed**

- With two or more threads of C2, a compile that did not fit was not given up. The first thread to take another task put the margin back. Under a real limit three other compiles were given up, and the large one ran on until the kernel killed the process. A new compile now waits until those that were given up have ended. With four threads and a made-up limit, the large one was given up in none of four runs before, and in all four after.
- An heir was not done after 400 s, where its control took 152 s. A changed method had been busy and was now called twice, so every method that the last release did not know counted as too early. The sweep now returns to those 20 times at most, and such an heir took 152 s.

**Left**

- One compile took 57 MiB between two of C2's checks, so with about 70 MiB of room the process was still killed. That method was hot, so plain `java` would compile it too.
- Small compiles that run beside the large one are given up with it, for good.
- An allocation that fails waits for all compiles, and large ones now run in turn. An `OutOfMemoryError` took 4 to 7 s. The limit is still 10 s.

**Held**

- Reading found nothing that assumes one compile at a time in records or claims, and no fault in the loop over the rows.
- `lab fuzz --java`: 48 programs on four collectors. Its seeders are not known to have had extra threads.
- Payments gave plain `java`'s answers as a seeder and warm, with ZGC and `LogCompilation`, and with the parallel collector and JFR, also as an heir. With G1 it seeded under real limits of 448, 512 and 576 MiB, at peaks of 275 to 280. Only the last left room for an extra thread.
- A full heap, redefinitions and SIGTERM while up to three threads waited for their turn, on JDK 25 and 21.
- Room that fell to 10 MiB three times a second, for 70 s of `javac` on both JDKs: 81 compiles were given up, with no crash and the same class file each time.
