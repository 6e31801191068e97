# No automatic repair, and no controls by default

**Problem.** [The repair](repairing-a-slow-build.md) had every instance of a build that `savings` called slow give up its code for good. New traffic, a node's wrong clock and any reader's key could each start or prolong that. Meanwhile it needed a whole interval below 98%, and the one real build that ran at 90% got 78 to 102%. Controls cost [0.5 to 1.0 s of a start's mean loss](where-the-time-goes.md), and in three rollouts of 800 they gave no interval that could judge a speed.

| Option | Verdict |
| --- | --- |
| Keep it, and date the windows, ask for a publishing key, and order the stage without a clock | Three more guards for a mechanism that has only ever repaired a contrived build. Fleets on readers' keys would lose it anyway. Showing twenty real sound fleets takes about six hours of three cores, and was not done. |
| Draw fewer controls, or only after the rollout | A verdict takes five, and eleven were too few. An instance that has been warm is no control. Not built. |
| Delete the repair, keep the alert and `reseed`, and measure only with `--controls` | Chosen. |

**What went.** `RepairPolicy`, the nodes' judging of all builds every 2 s, `FullHandover`, `Allowance`, `Lottery` and the statistic `hands_all_over`. Single methods are still [handed over](handing-over.md). Stored stages open as before, and a build that is stored as `slow` is still seeded once more.

**What it costs.** Nothing tells of a slow build unless its instances have `--controls`, and an operator must then act. A running instance keeps slow code until it is restarted or the build is revoked.

**The fixes that lived in deleted cases.** `stack/full-hand-over-changes-answers` and `stack/hand-over-overflows-on-large-levels` slandered a build to get all of its code handed over, and so cannot run. Their fixes stay, since a single method's hand-over needs them too: `DepthChecks`, `Descents`, and the exception for raw accessors in `Transfer.profile`. The second case [is back](reviews/a-faster-seeding.md#the-guards-of-a-hand-over), with a single hand-over, and the first one's read of a mapped file is `claims/handed-over-read-goes-on-after-a-fault`.

**A wrong guess.** We first meant to compare any two windows that overlap by half. A change of traffic in the other half then still biases all of a group that started together, so windows now end together.
