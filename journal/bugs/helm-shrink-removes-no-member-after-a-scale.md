# After `kubectl scale`, a `helm upgrade` to that count removed no member

**Found by** a model tester, at 160ad050. Helm exited with 0, and three pods ran a cluster of five, so the next restart of one would have ended all saving.

**Cause.** The chart took the StatefulSet's `replicas` for the number of members, although it stores that number in a ConfigMap.

**Fix.** An upgrade removes members if its count is below either. With `--replicas=0` no majority answers, so the removal and the upgrade fail, and the stored count stays. A `helm rollback` rewrites the ConfigMap, so the manual still asks for `fleetwarm members` after one.

**Test.** `faults/cluster/helm-shrink-removes-no-member-after-a-scale`.
