# 'await --auto-seed' passes when a node crashes, although a running build of the name is not seeded

**Found by** a model tester, at 160ad050.

**D20. False success.** `await --auto-seed` exits with 0 while a build of that name runs, has code, and is not seeded. Asked again, it exits with 1.

**Trigger.** A release with two builds, as on two kinds of processor, of which one is seeded. One node of three is killed and started again while `await` waits.

**Cause.** `Progress.verdict` judges only the builds that `admin.census` shows as running, and one look is enough. A follower counts only while it has a poll at a node that answers (`Attendance`). So a build whose few instances are between nodes drops out, and the seeded one passes alone. `AwaitCommand` does not ask whether all nodes answered.

**Seen.** 3 of 3 runs, after 6 to 9 crashes; the control, with all nodes up, 0 of 3.

**Fix.** A cohort that is not seeded in the [one stored state](../one-state-of-seeding.md) counts until every member can vouch that it has ended. Nodes remember a cohort for 15 s, and so does the tool.

**Test.** `faults/seeding/await-passes-when-a-node-crashes`, `WatchTest` and `AwaitAutoSeedTest`.

**Cost.** With a node missing or just restarted, `await` takes 15 s to pass. A cohort that has ended unseeded holds it for 15 s, or for up to five minutes after the loss of a node.
