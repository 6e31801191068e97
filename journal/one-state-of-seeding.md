# One stored state of seeding

**Problem.** `await --auto-seed`, `status` and `reseed` each inferred "seeded" in their own way, from the builds that one census showed and the cohorts that had had a seeder. Five cases showed false successes. The same rules could also wait for good, for a cohort that had ended unseeded.

## The design

There are two questions, and they had been mixed.

**Is this cohort seeded?** `Cohorts` alone says, from what the store has: each cohort's stamps, the final notes of seeders with `--seed`, and the latest request of `reseed`. A cohort is seeded if it has a finished round that meets that request. All these numbers only grow, so no order of arrival matters. A cohort that is not listed is not seeded. The format of the store is unchanged: its stamps had kept the finished rounds all along, and only the status left them out.

**Does it count?** `Watch` says. A cohort counts if a node has seen it within 15 s. A stored one also counts unless every member has served for 15 s without a break and has not seen it. So a crash, a restart or a partition can only make `await` wait.

A node answers from a table by build and cohort, so the question costs what it lists. `await` used to list every follower four times a second.

## Options for the second question

None was timed. They differ in what can go wrong.

| Option | Verdict |
| --- | --- |
| Every cohort that was ever stored counts | The simplest, and never falsely passes for those. But one mistyped cohort blocks its release for good, and so does a canary that has ended before a `reseed`. Not built. |
| Each node stores whether a cohort runs there | It outlasts anything. But each start and end of a small job is then a synced write that all followers download, a reader's key causes writes, and a dead node's word never ends. Not built. |
| Nodes tell each other, as for a build's last use | It needs a new request between peers, and clocks that agree. Not built. |
| The tool always watches for 15 s | Each `await` of a sound fleet would take that long, and `status` could not tell. Kept only for a missing, restarted or older node. |
| Nodes remember for 15 s, and say how long they have served | Chosen. |

The 15 s are a seeder's lease. A follower's longest pause between tries is 1.6 s.

A member that has been missing for five minutes no longer holds `await`. Otherwise a dead node and one stray cohort would block a release until somebody replaced the node.

## Wrong guesses

- We took a round that instances' reports had opened for "not seeded", as before. Its seeder may be stopped, and only a new start replaces it, so `await` could wait for good. Only an operator's request now takes "seeded" back.
- We first counted only followers. A chosen instance has no follower while it reads its files again, so bids count too. They also reach every node.
- A node first told every build whose instances had named it in the last polls. One that had just got its first code was then reported as having none, for up to 40 s.

## What remains

- A cohort that is stored nowhere is missed if all its instances are cut off from the majority for over 15 s. That is a build with no code, or a cohort of readers.
- A killed seeder that was its cohort's only instance has ended after 15 s, even if its pod will be started again.
- A build with no code is known only by the name in its instances' polls. Agents of 0.6 tell none, nor do those of 160ad050 that lack the room to seed.
- Code of a seeder with `--seed` that gave no evidence keeps the nodes from choosing one, and is not seeded either. `reseed` ends that.
- A status lists 32 rounds of a build. More cohorts than that cannot all count as seeded.
