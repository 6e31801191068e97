{{- if .Values.relays.enabled }}
{{- $name := print .Release.Name "-relay" }}
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  # A pod reaches the relay of its own host. The pod security standards allow no hostPort.
  internalTrafficPolicy: Local
  selector:
    app.kubernetes.io/name: {{ $name }}
  ports:
    - {name: relay, port: 7401}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: {{ $name }}}
spec:
  # A relay keeps nothing of worth, so a host gets its new one before the old one stops.
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ $name }}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: {{ $name }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "7401"
    spec:
      automountServiceAccountToken: false
      {{- include "fleetwarm.podSecurity" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.relays.nodeSelector }}
      tolerations: {{ toJson .Values.relays.tolerations }}
      containers:
        - name: relay
          image: {{ .Values.image | quote }}
          args: [relay, --listen, "0.0.0.0:7401", --cache, {{ include "fleetwarm.cache" . | quote }}]
          ports:
            - {name: relay, containerPort: 7401}
          startupProbe:
            httpGet: {path: /live, port: relay}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /live, port: relay}
            timeoutSeconds: 5
          resources: {{ toJson .Values.relays.resources }}
          {{- include "fleetwarm.containerSecurity" . | nindent 10 }}
{{- end }}
