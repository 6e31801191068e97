# Failed removal outlives the next helm command

**Guards against.** The Job of a failed upgrade to fewer nodes outlives the next upgrade, rollback or uninstall, or a full quota of Jobs fails those.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](full-job-quota-blocks-helm.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/cluster/failed-removal-outlives-the-next-helm-command`.
