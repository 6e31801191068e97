{{/* The release owns the services' secrets, and a Job that may change only those fills them. */}}
{{- if .Values.keys.services }}
{{- $job := print .Release.Name "-keys" }}
{{- $secrets := dict }}
{{- range $service := .Values.keys.services }}
{{- range $reader := list false true }}
{{- $name := print "fleetwarm-" $service.name (ternary "-reader" "" $reader) }}
{{- $place := print $service.namespace "/" $name }}
{{- if hasKey $secrets $place }}{{ fail (print "two of keys.services would share the secret " $place) }}{{ end }}
{{- $_ := set $secrets $place (dict "name" $name "namespace" $service.namespace "service" $service.name "reader" $reader "file" (print "key-" (len $secrets))) }}
{{- end }}
{{- end }}
{{- range $secrets }}
apiVersion: v1
kind: Secret
metadata: {name: {{ .name }}, namespace: {{ quote .namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ .name }}, namespace: {{ quote .namespace }}}
rules:
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ .name }}], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ .name }}, namespace: {{ quote .namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $job }}, namespace: {{ quote $.Release.Namespace }}}
---
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $job }}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $job }}}
data:
  kustomization.yaml: |
    generatorOptions: {disableNameSuffixHash: true}
    secretGenerator:
      {{- range $secrets }}
      - {name: {{ .name }}, namespace: {{ quote .namespace }}, files: [key=keys/{{ .file }}]}
      {{- end }}
  derive.sh: |
    set -eu
    {{- range $secrets }}
    /opt/fleetwarm/fleetwarm keygen --service {{ .service }}{{ if .reader }} --reader{{ end }} /work/keys/{{ .file }}
    {{- end }}
---
apiVersion: batch/v1
kind: Job
metadata:
  # It runs at each upgrade, which is how the keys follow a new fleet key.
  # Under "helm template" the revision is always 1, so other values must make another Job too.
  name: {{ trunc 48 $job }}-{{ .Release.Revision }}-{{ toJson .Values | sha256sum | trunc 8 }}
spec:
  activeDeadlineSeconds: 1800
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $job }}
      {{- include "fleetwarm.pod" . | nindent 6 }}
      initContainers:
        - name: derive
          image: {{ .Values.image | quote }}
          command: [/bin/sh, /work/derive.sh]
          env:
            - {name: FLEETWARM_KEY_FILE, value: /etc/fleetwarm/fleet.key}
          {{- include "fleetwarm.jobContainer" . | nindent 10 }}
          volumeMounts:
            - {name: steps, mountPath: /work/derive.sh, subPath: derive.sh, readOnly: true}
            - {name: derived, mountPath: /work/keys}
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
      containers:
        - name: store
          image: {{ required "keys.services needs keys.kubectlImage" .Values.keys.kubectlImage | quote }}
          args: [apply, --server-side, --force-conflicts, --kustomize, /work]
          {{- include "fleetwarm.jobContainer" . | nindent 10 }}
          volumeMounts:
            - {name: steps, mountPath: /work/kustomization.yaml, subPath: kustomization.yaml, readOnly: true}
            - {name: derived, mountPath: /work/keys, readOnly: true}
      volumes:
        {{- include "fleetwarm.keyVolume" . | nindent 8 }}
        - name: steps
          configMap: {name: {{ $job }}}
        - name: derived
          emptyDir: {medium: Memory}
{{- end }}
