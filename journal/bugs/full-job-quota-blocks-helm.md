# A full quota of Jobs blocked Helm

**Found by** a model reviewer, on [an earlier fix](failed-helm-shrink-removes-members-later.md).

**Showed as.** With `count/jobs.batch` used up, each upgrade, rollback and uninstall failed.

**Cause.** Each made a Job with no pod, only so that Helm would first delete a removal's Job of that name.

**Fix.** A service account of the release owns the removal's Job, and Kubernetes ends the Job when that goes. An uninstall deletes it anyway. A rollback, and an upgrade that finds such a Job, have Helm make the account anew. Looking for the Job is not enough, since a rollback runs the hooks that were stored with an earlier revision.

A removal in the very upgrade that brings the account is owned by the StatefulSet. If it fails, the next upgrade still replaces it by a Job with no pod.

**Cost.** One more service account, which has no rights.

**Test.** `faults/cluster/full-job-quota-blocks-helm`, which failed before the fix. `failed-removal-outlives-the-next-helm-command` tries each command after a failed removal.
