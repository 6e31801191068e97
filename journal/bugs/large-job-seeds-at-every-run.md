# A job whose hot code takes C2 over two minutes never gets seeded: each run is chosen again, starts over, and holds its exit for two minutes (open)

**Found by** a model tester, at 160ad050.

D3; cold and slow. docs/deploys.md says that a seeder has finished "once it has exited by itself and without a failure". It has not if its two minutes at the exit ran out, and it does not say so. The next run is chosen, drops the shared code, compiles the same methods again, and holds its exit for two more minutes. By reading, that never ends: such losses are no deaths in `Losses`, so only the backoff of up to an hour applies.

Trigger: a job with much hot code and little CPU time, as under a container's limit.

Cause: `Seeder` needs `!reader.isCutShort` for `standing.completed()`, and a later seeder skips nothing: 1,816 entries, then 1,789.

It showed for 2 of 2 seeders here, and 2 of 2 of Trino's engine on three busy cores. The control was seeded by its first run. The script takes up to eleven minutes.

Those runs had a fifth of a crowded core. With a fifth of an idle one it passed twice, so the script now gives a twelfth, and failed so in its one whole run. Start it with `setsid`, or its paused JVM can get SIGHUP.

**Test.** `faults/seeding/large-job-seeds-at-every-run`, an expected failure.
