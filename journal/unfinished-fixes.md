# Fixes that are written, but not in

Each is a file in `patches/`. Their cases are still open.

| Patch | Why it is out |
| --- | --- |
| `one-owner-for-members` | Reverted. With it, `BadCacheIT`, `MinorityCacheIT`, `LateFollowersTest` and `dead-seeder-is-not-replaced` failed in one full run. That it caused them is inferred. Its last commit adds safer changes of members. |
| `gaps-to-the-interpreter` | Reverted. JDK 25 initializes `Continuation` at each start, so under G1 it took all stacks for undoubled. `FuzzIT`, `SafeguardsIT`, `OrdinaryJavaIT`, `JvmSecretsIT` and `hooks-misread-zgcs-references` failed in the same run. Its last commit mends that, and has had no full run. |
| `order-of-builds` | Nine cases of expiry passed ten runs each, but it has had no full run and no tester. Its last commit, on `await`, still fails `starter-that-forks-passes-await`. |
| `kill-switch`, `plain-starts` | They have had no full run and no tester. The second fails `PlainStartIT`, and narrows a promise on paths. |
| `stricter-seed` | `agent-threads-start-jdk-classes`, `generated-class-in-a-file-is-published` and `conda-jdk25-cannot-seed` need its `try_to_seed`. |

## Leads

Model testers and authors left these. None has a script.

- Under `checks.stall`, a seeder beside an agent that retransforms once saved 167 entries but not its hottest method. `Tap.take` can lose a record to `Redefined`.
- `BackgroundFailure.ask` judges the room after the failure, so a disk that is full for a moment may stop a node.
- A store with no `twin-mark` and no commit may count as damaged.
- ECJ stops a seeder, probably over `jrt-fs.jar`. So does `GroovyShell.evaluate`, over `/groovy/shell`.
- The recovery from a lost majority does not say to revoke again.
- Four records of 5a990681, with 3, 5, 3 and 7 nodes, lost none of 51,581 saves. Those with 5 and 7 nodes had late answers, up to 2.9 and 5.5 s, on saturated cores.
- The order of the jars in `lib/*` counts for an AOT cache, which may then not fit on another host. A helper's private arguments may not reach it under `ulimit -f 0`, or through a wrapper that redirects standard input.
- A start without `--fetch` still uses a revoked AOT cache. Only the quotas limit a build's count of notes.
