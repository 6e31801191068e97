{{- /* Helm takes a StatefulSet with OnDelete for ready at once, so "--wait" waits for this pod instead.
An upgrade restarts no node, and needs none if one is ready. "helm template" sees no cluster, and gets none. */}}
{{- $nodes := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- if and (lookup "v1" "PersistentVolumeClaim" .Release.Namespace "") (not ($nodes.status).readyReplicas) }}
{{- /* Under a quota it could take the room of a node or a Job. */}}
{{- if not (lookup "v1" "ResourceQuota" .Release.Namespace "").items }}
{{- $name := print .Release.Name "-ready" }}
{{- $little := dict "cpu" "100m" "memory" "64Mi" }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  strategy: {type: Recreate}
  # A node has an hour to open its store.
  progressDeadlineSeconds: 4500
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ $name }}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: {{ $name }}
    spec:
      automountServiceAccountToken: false
      {{- include "fleetwarm.pod" . | nindent 6 }}
      containers:
        - name: ready
          image: {{ .Values.image | quote }}
          command: [/bin/bash, -c, "trap exit TERM; sleep infinity & wait"]
          readinessProbe:
            exec:
              command:
                - /bin/bash
                - -c
                - |
                  ask='exec 3<>"/dev/tcp/${0/://}" && printf "GET /ready HTTP/1.1\r\nHost: $0\r\n\r\n" >&3 && head -n1 <&3'
                  for node in ${0//,/ }; do
                    [[ $(timeout 2 bash -c "$ask" "$node") != HTTP/1.?\ 200* ]] || exit 0
                  done
                  echo "no node is ready"
                  exit 1
                - {{ include "fleetwarm.cache" . | quote }}
            periodSeconds: 5
            timeoutSeconds: 20
            failureThreshold: 1
          resources: {{ (.Values.jobs).resources | default (dict "requests" $little "limits" $little) | toJson }}
          {{- include "fleetwarm.containerSecurity" . | nindent 10 }}
{{- end }}
{{- end }}
