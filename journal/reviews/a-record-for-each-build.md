# Review: a record for each build

A model that did not write [this design](../a-record-for-each-build.md) tested it on real nodes, seeders and tools of 0.5, 0.6 and 0.7.

## Found and fixed

- **`expire` dropped a service's newest release** if nodes of 0.5 had stored it, and an older release was then seeded or named again. The rollback got the only stamp. Among releases with no stamp, the seeders' dates count again.
- **`revoke NAME` covered no later build, though it said so,** if the name had over 120 characters and no code yet. A trait shortens such a name.
- **`await --auto-seed` never passed for a build that `--seed` had seeded.** The nodes choose no seeder for it, and so stamp no round.
- The changelog did not say that no `revoke` reaches a running instance of 0.5, nor that 0.6 ignores `FLEETWARM_RUN` and shared pins.

## Held

- New `await`, `pin`, `unpin` and `revoke` by name, and the old `await`, while three nodes of 0.6 were upgraded in turn.
- A pin held a later build with another heap. A revocation took a later build with other flags, and spared other code under that name and the same code under another.
- Each `await` in the manual and in `deploy/` names its run. The chart has none.

## Left

- One build with no code, as of a crashed seeder, makes `revoke NAME` take all later builds of that name. With the fleet key and a name such as `v42`, those may be other services'. The command says so.
- A finished seeder counts as `seeding`. It does go on publishing, and the alerts and the dashboard go by that word.

## Changed fault tests

| Test | As strict? |
| --- | --- |
| `await-without-a-run-passes-early` | Stricter: it checks the message too. |
| `await-passes-before-a-late-seeder`, `members-wait-for-an-upgrade`, `Features.java` | Yes. They assert what they did. |
| `FLEETWARM_RUN` in the rigs | Yes. One id for all seeders is the old `--latest` with no hold. |
| `outage-uses-up-the-hold-of-await`, `slow-clock-hides-a-failed-seeder`, `await-passes-for-old-fingerprint` | Rightly deleted. No other run counts, which `await-passes-before-a-late-seeder` shows. |
| `await-fails-for-mended-seeder` | Likewise. `PipelineTest` now checks that another run's failure does not count. |
| `rolling-upgrade-from-5a990681` | No. It is back without the load: entries and pins survive, and the old programs say why they are refused. |
| `revoke-passes-while-an-old-keyed-cache-keeps-the-code` | No: such an instance can outlive its nodes' upgrade. It is back in that form. |
