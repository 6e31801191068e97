apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # A node becomes ready by pulling from its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: {{ .Release.Name }}
  ports:
    - name: cache
      port: 7400
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  # Do not add "unhealthyPodEvictionPolicy: AlwaysAllow". Nodes that lack files are not ready, but
  # may hold the last copies of entries, and it would let a drain evict them together.
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ .Release.Name }}
---
{{- $pod := include "fleetwarm.node" . }}
{{- $old := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $isRetry := and (not ($old.status).readyReplicas) (eq (dig "metadata" "annotations" "fleetwarm/installs" "" $old) (sha256sum $pod)) }}
{{- $installs := and (include "fleetwarm.seesCluster" .) (or (not $old) $isRetry) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  {{- if $installs }}
  annotations: {fleetwarm/installs: {{ sha256sum $pod | quote }}}
  {{- end }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodes.count }}
  # No node of a new cluster is ready until all have started, so they cannot start one by one.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores the disruption budget and the pods that it has not
  # reached, so with two nodes down it takes a third. Evict the pods instead, as the runbook shows.
  updateStrategy:
    {{- if $installs }}
    {{- /* Helm's "--wait" waits for the nodes only with this type, and the partition spares them all.
    It also keeps an evicted pod as it was, so no change of the pods may come with it. */}}
    type: RollingUpdate
    rollingUpdate: {partition: 7}
    {{- else }}
    type: OnDelete
    {{- end }}
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ .Release.Name }}
  template:
    {{- $pod | nindent 4 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.nodes.storage | quote }}
