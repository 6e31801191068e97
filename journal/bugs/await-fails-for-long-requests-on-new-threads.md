# `await` fails for long requests on new threads

**Found by** a model tester. It came with the fix for [a timer's threads](await-passes-for-a-timers-threads.md), which was worse: that bug let `await` pass.

**Shows as.** A server starts a thread for each request, and one client keeps a core busy with requests of 0.7 s. The seeder stays at 0%. With a pool it matures.

**Cause.** The time of ended threads counts only in a spell in which about five requests come in a second. It is one sum, which does not tell a request's thread from one that a timer has started.

**Left to try.** Count the last reading of a thread that a look saw read, and that has ended since. It was not coded. It would also count a timer's threads that read a file,
or any beside a health check in a JVM that is not dumpable, so `await` would pass for more seeders without traffic. And it misses what a thread does after its last look.

**Test.** `faults/seeding/await-fails-for-long-requests-on-new-threads`.

**Fixed later** by [asking for evidence](../evidence-for-await.md), which deleted the sensors and the shares. The case now runs in CI.
