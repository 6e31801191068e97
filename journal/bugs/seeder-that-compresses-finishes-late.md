# A busy seeder whose time goes to native code finishes many minutes late

**Found by** a model tester, at 0719e5cf.

**Promise:** D3 and D20. A seeder has finished once it has saved the code for all that its traffic calls (docs/deploys.md).

**Severity:** false failure under plain use. `await --auto-seed` can fail at its timeout, and `status` says `partly`. By reading, the seeder tells the nodes that it is idle, so they slow a second instance, and replace each that is stopped.

**Trigger:** each request compresses 200 kB with `GZIPOutputStream`, and the service's own methods are short.

**Cause:** since 8dc3ee90, `Progress.judge` needs 32 samples that find a thread in C2's code for the service. A thread in native code is not asked, and no amount of CPU time makes up for that.

**Seen:** 2 of 2 had not finished after 60 s of their CPU time. The one that was left to run finished after 363 s of it, and 548 s by the clock. They took 28 s at 74232d59, and 27 s at 160ad050. In the control the work is a Java loop, and the seeder finishes after 10 s.

**Fix.** 3 s of the CPU time of [the service's own threads](../when-a-seeder-is-done.md) count in place of the samples.

**Test.** `faults/seeding/seeder-that-compresses-finishes-late` and `ProgressTest`.

**Cost.** From the end of its sweep until it is done, a chosen seeder reads a file for each thread, once a second at most. A thread of the service that only burns time passes for traffic again.
