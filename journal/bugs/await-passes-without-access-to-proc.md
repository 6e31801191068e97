# `await` passed for an idle JVM that cannot read its `/proc`

**Found by** a model tester.

**Showed as.** An event loop with a timer and no traffic matured if its JVM was not dumpable, as after `setcap` on `java`.

**Cause.** Such a process cannot open its own `mem` and `io`. Where the kernel did not say, a thread was taken to be running, and to have read if it ran.

**Fix.** In doubt a thread is not running, and has read only if the service's sockets had input at the last look.

**Cost.** There a seeder serves only on TCP or UDP sockets that a look finds open. A batch program still seeds by its exit.

**Test.** `faults/seeding/await-passes-without-access-to-proc`.
