# A failed `helm upgrade` removed members later

**Found by** a model tester, at 5a990681.

**Showed as.** After a failed upgrade to three nodes and a rollback, five pods had three members.

**Cause.** The hook's Job had a new name in each revision and no deadline, and could try for 70 minutes. Helm does not stop a hook when it stops waiting.

**Fix.** The Job has one name, and a deadline below Helm's default timeout. Each rollback, upgrade and uninstall first replaces it, if need be by a Job with no pod. A chart cannot read `--timeout`, so after a shorter one and no further command the Job can still act until its four minutes are over. A rollback to a revision of the earlier chart has only that deadline too.

**Cost.** A removal that needs over three minutes needs a higher `jobs.removalSeconds`.

**Test.** `faults/cluster/failed-helm-shrink-removes-members-later`.
