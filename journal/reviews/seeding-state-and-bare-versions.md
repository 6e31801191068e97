# A test of the state of seeding, and of names that stand for a release

A model that wrote none of this code read the fixes for seeding, overdue retires, broken downloads, traits and versions. It ran real nodes, tools and JVMs of 1bcdc9d0, 0719e5cf, 9369939f and 04707388, also beside those of 160ad050. All runs shared four cores with a full CI, so no deadline was judged, and times by the clock are long.

## Finds

| Find | State |
| --- | --- |
| [A busy seeder in native code, or deep in the JDK, finishes minutes late](../bugs/seeder-that-compresses-finishes-late.md) | New with 8dc3ee90, and fixed by 9a4e9868 |
| [`revoke v42` misses a later build on another JDK](../bugs/bare-version-escapes-a-revocation-on-another-jdk.md) | Left by 78a69374 |
| [A restart makes a long lost node count again](../bugs/restart-makes-a-lost-node-count-again.md) | New with 97299f90 |
| [A build that is retired beside its finished seeder is never seeded](../bugs/await-never-passes-after-a-retire.md) | Its author had found it too, and 0bb833ca fixed it. It stays with an agent of 160ad050. |

We first reported that the compressing seeder never finishes. It did, after 548 s.

## Runs

| Run | Result |
| --- | --- |
| Seconds until a chosen seeder finishes, old and new, once each | RSA 22 and 58, PBKDF2 24 and 60, gzip 39 and 548 (against 160ad050). Regular expression 46 and 262, parallel stream 27 and 267 (against 74232d59). The machine's load varied. |
| The case for gzip | Failed at 0719e5cf and 9369939f, and passed at 74232d59 and 04707388. |
| Seconds until a seeder finishes at 04707388, once each | Gzip 40, regular expression 48, parallel stream 28 |
| A retire beside a finished seeder | Failed three times before 0bb833ca, and once at 160ad050. After it, it passed, also with the seeder killed as it saved again. It failed once more with agents of 160ad050. `reseed` and a new start ended that state in the one run that tried them. |
| `revoke` under a service's key, then a JDK with its own module | `v42` escaped twice, and `shop-1.4.2` did not. |
| A dead node and an ended cohort | `await` passed after five minutes, twice. After another node's restart it failed twice among five. Among three, the two that are left are then unconfirmed, which shows nothing. |
| `vouch` after a later twin was stopped, was killed or had failed | Right each time. It did not count for a seeder that started later. |
| Two cohorts of 160ad050's agents, three `reseed`s, and an upgrade node by node | The new `await` was right at all nine looks. The old one passed with one cohort reseeded, as at its own release. |
| A record of 200 s: three nodes at first, one of 160ad050, 26 kinds of fault, and broken answers | No loss among 15,837 saves and 197,232 returned entries. It ended early, see below. |
| Two records of 200 s: five nodes, and members that vanish amid retires and pins. The second had a node of 160ad050. | No broken rule among 55,353 saves and 153 retires in doubt. Both exited with 2, as the rig wants whole polls, and this load makes none. |

The first record reported three breaches, of which we count none as a find. Two nodes, one old and one new, were not ready within 45 s on starved cores, which ended the run. A pin failed while a node still recovered. An entry that "nobody sent" came in the last second, and the load logs a publish only after making it. That run was not repeated.

## Leads, by reading

- A seeder whose lease has ended can come back into the round of a later `reseed`, and end it with its earlier code.
- A status lists 32 rounds, so `await --auto-seed` cannot pass for more cohorts. The journal says so, but not the manual.
- If a cohort has ended before a `reseed`, `status` says for good that the next starts seed the build again. We saw that line beside "is seeded".
- `Republisher` sends borrowed entries without the name and traits, and tries again in the next epoch.
- Once a version has two digests, `pin NAME` and `unpin NAME` are refused, although a pin holds both.
- Whether a pin misses a bare version's build on another JDK was not tried.
- No run aimed at a broken download through a relay, or at traits in a new epoch, beyond what the first record did.
- Since 9a4e9868 the CPU time of any thread but the JVM's and ours is traffic. Another agent's busy thread in an idle pod was not tried.
