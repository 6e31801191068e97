# Review: elections, packs and draining

A model that wrote none of this code wrote this. It ran the changes of 033b44f8, 9d7d92b1, 5b5faee9, 81db49d9 and e9d5c750, and those to exits and `revoke` from ba876459 to a6cb4f22.

## Finds

| Case | Origin |
| --- | --- |
| `agent/heap-filled-in-a-hook-hangs-the-exit` | It came with 4da399bf, and passes since af235c54. Its first version once passed on the bad code, so the hook now fills the heap again. That failed in four runs of four. |
| `agent/revoke-misses-a-draining-would-be-seeder` | 4da399bf left it out. It passes since af235c54. |
| `client/proxy-dies-after-the-first-pack` | It came with c7d96013, which trades a false failure of `revoke` for a rare false success. |
| `aot/revoke-misses-a-draining-seeders-aot-cache` | The fix in 4da399bf leaves out seeders. |
| `seeding/starter-of-a-batch-job-passes-await` | The fix in 9d7d92b1 misses a child that has ended. |
| `client/upgrade-makes-an-old-purge-new` | The clock of 5b5faee9 errs on the safe side. |

## What held

- On three nodes, the next start seeded after a chosen seeder had thrown, exited with 1 or 3, or halted. On one node it did after a purge, whether the old seeders were running, frozen or finished.
- A pack that was cut, emptied, zeroed or changed at either end cost a start 1.6 s at most, and a follower nothing.
- A node kept all its entries after a changed bit at each of eight places in its tables, and two in their parity.
- The cases for the regrowth and the Helm shrink passed. That for a lift across a retire was stopped after 100 s, and gave no verdict.
- With a `revoke` during the hooks, the status and the service's output were plain `java`'s after SIGTERM, a return, an exception and `System.exit`. So they were with a virtual hook, and one that joins, lists or interrupts all threads. A hook that halts and a frozen node changed nothing either. Each exit was within 0.2 s of plain `java`'s.
- `revoke` counted rightly an instance that had seen several lifts and was then frozen, thawed and killed. It did so for a retired build's instance too.

## Changed tests

These were read, and not run.

| Test | Verdict |
| --- | --- |
| `NativeMemoryTest` | Stricter. It allocates more, and measures from the lowest size. |
| `MusterTest`, `DecoderFuzzTest` | As strict. All numbers in the first are 0, so it does not try the new order. |
| `record-misses-the-deadlines` | As strict. Other runs of the record have their separate sessions back. |
| The record's checker and recount | Stricter. A refusal must name a purge, a failed purge no longer excuses for good, and a revoked build is recounted. |
| `company.py` | As strict. It stops early only when the run has already failed. |
| `spooled-publishes-follow-a-purge`, `first-mapping-meets-shared-code` | Stricter. |
| `revoke-misses-a-plain-start-from-an-aot-cache` | **Looser.** The JVM has 120 s to follow its file, not 8 s, and the first `revoke`'s status is ignored. A false 0 from that one now passes. |
| `herd-stays-at-a-slow-node` | It has the same limits, but **no control,** and as an open case it fails no check. |
| `mapped-fault-lacks-the-frames-of-unsafe`, `aot-stops-a-service-with-its-own-file-system` | Only words and layout changed. |
| `aot-prints-errors-into-the-services-log` | Only words changed. Its mended steps guard nothing while the case is open. |

## Leads

- In one run of three of the new AOT case, `revoke` counted one instance too many, twice. It may be one that was killed while it drained.
- A chosen seeder whose hook halts with 1 after `main` has returned counts as finished. This was seen once.
- A voter no longer carries a revocation without its flag through a retire. That may lose one, if the only node with the flag loses its disk.
- `ChildJvms` counts the reader of `--counter`, so a `vouch` may fail a seeder that has no hot code of its own.
- Nodes do not store that a seeder gave up, so after a restart they may choose running instances again.
- A hook that halts now ends the process before its goodbye. Behind a proxy, `revoke` should then count it for an hour.
