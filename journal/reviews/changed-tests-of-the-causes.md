# The tests that changed with the fixes of the causes

A model that wrote none of them read each test and case of 642e7c48 that was changed or deleted by 5ea28454. It built and ran nothing, so every run named here is the author's.

## Broken

3b9eb0b4 took `retire_by_halves` out of `faults/lib/cluster/votes.py`, but `late-revocation-is-lost` still imports it. 10be2259 has put it back.

## Eased

| Test | How | Verdict |
| --- | --- | --- |
| `deep-thread-stalls-for-each-method` | After its control failed, the JVM moves to one core before the count. The limit stays 500, but the control fell from 382 to 495 sleeps to under 45. | It still catches its bug (1,268 sleeps), and has the slack that was first meant. But the control once slept about 50 times on several cores, and that the rest are the VM's locks is a guess. If they are the agent's, no test shows it now. |
| `hot-jdk-method-loads-classes` | After a failure, the warm step makes 3 calls in place of 100. | A smaller workload, but as strict for its subject: the agent's threads make the method hot, and the census is the same. The journal has no run with the bug put back. Nobody measured whether our first install has become slower. |
| `jhsdb-cannot-read-an-instance` | On JDK 21 it asks for the flags, and not for the stacks. | Weaker there, where it was not shown to fail without the fix. Stricter on JDK 25, as shared code must run. |
| `FollowTest`, a long outage | The demand for two nodes a round is gone. `FollowingTest` allows three, and more by tokens. | Eased on purpose, since two was the bug. The rate still has a bound. |
| `service-calls-an-unloaded-agent` | A late call counts only once another follows it. | The old test was wrong, and the new one forgives only one call of a tight loop. But with the bug put back it failed one try of six on JDK 25, and none on JDK 21, where it so guards little. |

## As strict or stricter

| Test | Verdict |
| --- | --- |
| `vote-outlives-a-rollback` | As strict. A pause leaves the votes open in place of a hung disk, and the case still demands that they were open. |
| `two-rollbacks-expire-the-newest-release` | Stricter, as each step now has the one right answer. Its nodes forget no build any more, so the spare release for each forgotten one is left to `ExpiryTest`. |
| `wide-class-pointers-garble-the-cipher` | Stricter: a third layout, both JDKs, and outputs on shared code. Its seeder gets 100 s in place of 20, which only sets it up. |
| `profiler-cannot-start-beside-the-agent`, `archived-pool-skips-an-initializer`, `woven-intrinsic-skips-its-advice` | Stricter, as shared code must run. |
| `agent-threads-start-jdk-classes`, `patched-folder-beside-a-war-is-one-build`, `huge-pages-change-a-services-output`, `system-loader-is-told-the-added-heap`, `empty-chunks-stop-a-node`, `FuzzIT`, `PipelineTest` | Stricter, by added steps or demands. |
| The four cases that share `lib/crowd` | As strict. The deleted copies were identical. |
| `NativeMemoryTest` | As strict. The test of resident memory gets no folder, so it still measures memory. |
| The other unit tests, the simulation and `checks/` | Additions, or changes that follow a signature or the move of the known issues. No seed or limit changed. |

## Deleted

- `huge-pages-suit-the-host-and-the-limit` went with the rules that it tested, and `doctor`'s advice has a new check. Its line in `checks/costs.tsv` is left over.
- `RequestCounterTest.main_inputEndsAmidAnEndlessPage_ends` went with the child JVM. The 10 s for a whole page now bound one that trickles, and the reader found no test of that.

## Cases that run only by hand

| Case | Quick test of its cause |
| --- | --- |
| `counters-reader-keeps-the-services-sockets` | `ChildTest`. The case takes only two minutes, and left because it judges by the clock. |
| `warm-keycloak-outgrows-its-container` | `waiting-entries-outgrow-the-container` |
| `followers-keep-restarted-nodes-from-saving` | `DoorTest` |
| `followers-storm-outlasts-a-pause` | `DoorTest`, `LaneTest`, `FollowingTest` |
| `stalled-disks-pile-up-abandoned-polls` | `AbandonedWorkTest`, `UnansweredTest` |
| `new-release-stalls-feeds-among-many-builds` | `BuildRecordsTest`, `LaneTest` |
| `frozen-disk-holds-up-an-instance` (open) | None found, not even for the half that is fixed: revoked code is dropped while the disk is frozen. |
| `clock-ahead-undoes-a-repair`, `large-job-seeds-at-every-run`, `new-traffic-repairs-a-sound-build`, `reseed-passes-for-a-build-that-has-lost-its-seeders` (all open) | None, so CI does not show these bugs. |

The quick tests cover the mechanisms. None of them shows that a real crowd calms down in time.

## The promises since 160ad050

Two became weaker when the manual was shortened, before 642e7c48.

- The 2 s now need a majority that is "ready and confirmed". It had only to be ready, and confirmed for a poll or an absent entry. So a fetch of a saved entry from unconfirmed nodes has lost its deadline.
- "A poll with nothing new is held for as long as it asks, and is answered as soon as there is news" is gone, and the reader found it on no other page. The 2 s cover only a poll that starts after the save.

The other passages that the reader followed have moved to the modules' pages or to the known issues. The node's page has new limits on waiting connections, unanswered requests and the search for the nearest build. Two promises became stronger: a pin covers its release, and the exception for `IllegalAccessError` is narrower.

## Tests that were eased before 160ad050

| Test | Restored? |
| --- | --- |
| `busy-daemons-stop-one-by-one` | In part. It watches before the exit again, but counts only suspended threads, so a stall at a lock passes. |
| `service-calls-an-unloaded-agent` on JDK 21 | Yes, with the weakness above. |
| `WarmStartIT` | No. It still has up to 900 s under load. |
| `hot-code-lies-among-cold` | No. It still restarts the node, and the bug is listed with no case. |
| `literal-outlives-its-plugin` | No. The limit behind it is listed with no case. |
| The lab's `Sandbox`, and `faults/lib/nodes.sh` | No. They still have 300 s, and no limit on readiness. |
| `unready-nodes-miss-a-use`, `crash-forgets-a-first-use` | No. |

Both promises have their wording of 160ad050 again.
