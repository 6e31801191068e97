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
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodes.count }}
  # No node of a new cluster is ready until all have started, so they cannot start one by one.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores the disruption budget and the pods that it has not
  # reached, so with two nodes down it takes a third. Evict the pods instead, as the runbook shows.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ .Release.Name }}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: {{ .Release.Name }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "7400"
    spec:
      automountServiceAccountToken: false
      {{- include "fleetwarm.pod" . | nindent 6 }}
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
          {{- include "fleetwarm.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/fleetwarm}
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
            # RocksDB unpacks its native library here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        {{- include "fleetwarm.keyVolume" . | nindent 8 }}
        - name: tmp
          emptyDir: {}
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
