# `await` fails for short threads on a Unix socket

**Found by** a model tester. It came with the fix for [an idle seeder](await-passes-for-idle-seeder.md), which was worse.

**Shows as.** A server with a new thread for each short connection stays at 0% after thousands of answers. The same code on TCP is seeded.

**Cause.** Only TCP and UDP sockets are asked, and the threads that have read are gone at the next look.

**What failed.** Taking a Unix listener, a new thread and a write for input. The case then passed, but the JVM listens so itself after one `jcmd`, and an idle seeder matured: `faults/seeding/await-passes-after-a-jcmd`. It was taken out.

**Left to try.** The same without the JVM's own socket, or the reads of ended threads from the process's counts.

**Test.** `faults/seeding/await-fails-on-a-unix-socket`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.

The sensors, and the cases that only tested them, [have been replaced](../evidence-for-await.md#the-cases).
