# Prometheus rules. docs/monitoring.md explains them.
groups:
  - name: fleetwarm
    rules:
      - alert: FleetwarmServiceIsCold
        expr: |
          sum by (service) (fleetwarm_node_instances{state!~"warm|seeding|a control|hands over.*|revoked.*"})
            / sum by (service) (fleetwarm_node_instances) > 0.5
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Most instances of {{ $labels.service }} run no shared code.
          description: Run "fleetwarm status" to see why.
      - alert: FleetwarmBuildIsSlow
        expr: avg by (service, build) (fleetwarm_node_build_slow) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The build {{ $labels.build }} of {{ $labels.service }} runs slower than plain java.
          description: Run "fleetwarm savings" to see what that costs, and "fleetwarm reseed" for new code.
      - alert: FleetwarmServiceStartsPlain
        expr: time() - max by (service, cause) (fleetwarm_node_plain_start_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          summary: An instance of {{ $labels.service }} has started as plain java ({{ $labels.cause }}).
          description: Its standard error and "fleetwarm doctor" say what to change.
      - alert: FleetwarmInstancesMissTheCache
        expr: avg by (job) (fleetwarm_instance_cache_reachable) < 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Most instances of {{ $labels.job }} reach no node.
          description: Check their FLEETWARM_CACHE and their key.
      - alert: FleetwarmCacheIsDown
        expr: absent(fleetwarm_node_ready == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No node is ready, so every start is cold.
          description: Start a majority of the nodes.
      - alert: FleetwarmNodeIsNotReady
        expr: fleetwarm_node_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The node {{ $labels.instance }} is not ready.
          description: Its /ready says why.
      - alert: FleetwarmMemberIsAway
        expr: min by (peer) (fleetwarm_node_peer_lag_seconds and on (instance) fleetwarm_node_ready == 1) > 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No ready node is up to date with the member {{ $labels.peer }}.
          description: Start, replace or remove it. Nothing is retired until then.
      - alert: FleetwarmChangeIsUnfinished
        expr: max(fleetwarm_node_members and fleetwarm_node_ready == 1) % 2 == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The cluster has an even number of members.
          description: Add or remove one with "fleetwarm members".
      - alert: FleetwarmCacheIsFull
        expr: max by (what) (fleetwarm_node_full) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cache refuses new code for lack of room ({{ $labels.what }}).
          description: Retire builds, or raise the quota.
      - alert: FleetwarmCacheIsFillingUp
        expr: max(fleetwarm_node_stored_bytes / fleetwarm_node_disk_quota_bytes) > 0.85
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cache has used {{ $value | humanizePercentage }} of its quota.
          description: Let old builds expire, or raise --disk-quota.
