# After "kubectl scale", a "helm upgrade" to that count exits with 0 and removes no member, so three pods run a cluster of five (open)

**Found by** a model tester, at 642e7c48.

**Promise:** O40. `helm upgrade` changes the count of nodes; the members go, or it fails.

**Severity:** false success. All pods are ready and all Jobs have succeeded, but three pods run a cluster of five. By C10, the next restart of one ends all saving.

**Trigger:** Someone has run `kubectl scale --replicas=3`, or has stopped the cache with `--replicas=0`. Then `helm upgrade --set nodes.count=3` exits with 0 and starts no removal. By reading, so does a `helm upgrade` that is meant to complete a `helm rollback` to fewer nodes.

**Cause:** `templates/members.yaml` takes the StatefulSet's `replicas` for the number of members. It reads the count in the ConfigMap `fleetwarm-members` only at an install, and here overwrites it with 3, so a later reinstall is not refused either.

**Seen:** 3 of 3. Control, a shrink by Helm alone: 0 of 3. The form with `--replicas=0` was seen once, on an API server with no nodes running.

**Test.** `faults/cluster/helm-shrink-removes-no-member-after-a-scale`, an expected failure.
