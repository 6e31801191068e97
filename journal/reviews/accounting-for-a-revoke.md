# Review: accounting for a revoke

A model wrote this, as tester and second reader of 2229e3e5 and 65df7125. It wrote none of that code.

## Changed tests and cases

| Name | Verdict |
| --- | --- |
| `bad-code-stays-in-running-instances` | As strict about the instances: still 3 of 3. Status 1 with a member away is the new contract. It now retries the command, so it no longer shows that one run waits. |
| `cut-off-node-gives-revoked-profiles` | As strict. Only its setup takes status 1, and only with the node cut off. |
| `open-retire-blocks-a-revoke` | Stricter: it counts the instance, and checks after the node's return. It no longer checks any exit status. `pin` was never judged, but its refusal now has no open case. |
| `PipelineTest` | Stricter: `save` must fail, and `await` is checked as before. |
| `RevocationsTest`, `ServiceKeysTest`, `DecoderFuzzTest`, `VotesTest`, `ServingSimulationTest` | As strict, or added to. |
| `SimFollower` | It gains two checks, but now skips notes, and takes a "revoked" answer, in the old schedules too. |
| `ServingSchedule`, `SimCanary`, `SimRetirer`, `SimReply`, `SimService` | No check is lost. |

## Found

Each is a case in `faults/client`. The first three pass with 5a990681.

- `revoke-counts-nobody-under-one-name`
- `warm-seeder-passes-after-a-purge`
- `seldom-polled-save-never-passes`
- `revoke-passes-while-an-old-keyed-cache-keeps-the-code`
- `unanswered-client-publishes-after-a-purge`
- `purge-is-missed-after-a-new-cluster`, which the author had seen by reading

## Tried, and right

- Stock JVM: the new tool on nodes of 5a990681, a rolling upgrade, the old tool's `revoke` on new nodes, revoke after a lift and after a killed node, a purge under a seeder, and seeding anew.
- `KeyedCache`: paused across a revoke, a purge and a new seeding; `save` with a node dead or hung, and after a start in an outage; `revoke` with a hung node, one address, or `localhost`.

The machine was too busy to judge the 2 s. Not tried: relays, `--auto-seed`, a change of members during a revoke, and a node's death within a purge.

## Leads

- After a purge, a `KeyedCache` that compiles the same bytes again still relies on purged entries, by what `save` says.
- By reading: an audit that passed answers a `save` for 2 s, even after a retire.
- By reading: the `Spool` of a client that is no seeder sends its backlog after a purge.
