# The chart on real kubelets

**Problem.** Only a stand-in had run the chart's pods. It has no scheduler, no DNS with a cache, no evictions and no limits by control groups.

**Design.** `faults/lib/kubelets` runs three hosts as an unprivileged user, in namespaces with no route out. For each controller it makes one control group beneath its own, gives it to that user, and removes it at the end. So the kubelets set real limits, and can reach nothing else of the machine. Each host has its own process namespace, so one signal is its loss.

**What failed.**

- A kubelet with groups for its pods needs the hierarchy `name=systemd` too, and takes any inherited mount of a hierarchy for its own.
- It writes all the machine's processors into `cpuset.cpus`, and exits if its parent group has fewer. The group now has its parent's, and `taskset` holds for the processes.
- The user namespace refuses a kubelet's `oom_score_adj` and its limit on open files. It runs without them, so the order of kills when a host lacks memory is untested.

**Result.** The chart passed unchanged. One run on four cores of a busy machine:

| Step | Seconds | Installed from the cache by a new pod |
| --- | --- | --- |
| Install with `--wait` | 11 | |
| Seeded rollout | 16 | 202 |
| A host's loss | 59 | 232 |
| Its return with an empty volume | 50 | 243 |
| Upgrade by evictions | 50 | 304 |
| Rollback by evictions | 61 | 315 |

**A wrong guess.** A rollback to the first revision restores the install's partition, which should have kept evicted pods on the newer image. It did not. The likely reason is that Kubernetes 1.34 never advances `currentRevision` under `OnDelete`, so pods below the partition get the first revision. Kubernetes' pull request 136833 changes that. No version with it has run here. Helm replays the stored manifest, so a template cannot drop the partition, and the manual has an upgrade follow such a rollback.

**Not in `./check`.** In two whole runs, which both passed, the cluster took 248 s and 275 s of CPU, besides the building of the images. It has run too seldom to be called steady, and needs control groups of version 1. So the stand-in and its cases stay.
