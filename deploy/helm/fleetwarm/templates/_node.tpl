{{- define "fleetwarm.node" -}}
metadata:
  labels:
    app.kubernetes.io/name: {{ .Release.Name }}
  annotations:
    prometheus.io/scrape: "true"
    prometheus.io/port: "7400"
    cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes: tmp
spec:
  automountServiceAccountToken: false
  {{- include "fleetwarm.pod" . | nindent 2 }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: {{ .Release.Name }}
  containers:
    - name: node
      image: {{ .Values.image | quote }}
      args:
        - node
        - --listen
        - 0.0.0.0:7400
        - --advertise
        - $(POD_NAME).{{ .Release.Name }}:7400
        - --peers
        - {{ include "fleetwarm.addresses" (list . "") }}
        - --data
        - /var/lib/fleetwarm/node
        - --key-file
        - /etc/fleetwarm/fleet.key
        {{- range .Values.nodes.options }}
        - {{ quote . }}
        {{- end }}
      env:
        - name: POD_NAME
          valueFrom:
            fieldRef:
              fieldPath: metadata.name
      ports:
        - name: cache
          containerPort: 7400
      # A node listens once its store is open, which takes minutes on a slow disk. It exits by
      # itself if that makes no headway for a minute, so this allows an hour.
      startupProbe:
        httpGet: {path: /live, port: cache}
        periodSeconds: 2
        failureThreshold: 1800
      livenessProbe:
        httpGet: {path: /live, port: cache}
        timeoutSeconds: 5
      readinessProbe:
        httpGet: {path: /ready, port: cache}
        periodSeconds: 2
      resources: {{ toJson .Values.nodes.resources }}
      {{- include "fleetwarm.containerSecurity" . | nindent 6 }}
      volumeMounts:
        - {name: data, mountPath: /var/lib/fleetwarm}
        - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
        # RocksDB unpacks its native library here.
        - {name: tmp, mountPath: /tmp}
  volumes:
    {{- include "fleetwarm.keyVolume" . | nindent 4 }}
    - name: tmp
      emptyDir: {}
{{- end }}
