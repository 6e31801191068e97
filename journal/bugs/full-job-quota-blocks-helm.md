# full-job-quota-blocks-helm (open)

**Found by** a model.

**Shows as.** In a namespace whose quota of Jobs is used up, helm upgrade, rollback and uninstall all fail, though no member is to be removed.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: O37 and O40 take it that `helm upgrade` works; the manual asks a quota only for room for the resources of a Job

Shows: With `count/jobs.batch` used up, an upgrade that changes nothing, a rollback and an uninstall all fail. With room, and in 5a990681, they pass.

Cause: Since fb423bcf, each of them creates a Job with no pod as a hook, also when there is no removal to end.

**Fix.** None yet.

**Test.** `faults/cluster/full-job-quota-blocks-helm`, which is expected to fail.
