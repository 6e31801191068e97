{{/* The nodes' addresses. Takes the chart's context and what follows the Service's name. */}}
{{- define "fleetwarm.addresses" -}}
{{- $chart := first . }}{{ $domain := last . }}{{ $name := $chart.Release.Name -}}
{{- range $i := until (int $chart.Values.nodes.count) -}}
{{ if $i }},{{ end }}{{ $name }}-{{ $i }}.{{ $name }}{{ $domain }}:7400
{{- end -}}
{{- end }}

{{/* The same for a pod of any namespace. */}}
{{- define "fleetwarm.cache" -}}
{{ include "fleetwarm.addresses" (list . (printf ".%s.svc" .Release.Namespace)) }}
{{- end }}

{{/* The version of MutatingAdmissionPolicy to use, if any. */}}
{{- define "fleetwarm.policyVersion" -}}
{{- $found := "" }}
{{- range list "admissionregistration.k8s.io/v1beta1" "admissionregistration.k8s.io/v1" }}
{{- if and $.Values.annotation ($.Capabilities.APIVersions.Has (print . "/MutatingAdmissionPolicy")) }}{{ $found = . }}{{ end }}
{{- end }}
{{- $found }}
{{- end }}

{{- define "fleetwarm.pod" -}}
nodeSelector: {kubernetes.io/arch: amd64}
{{ include "fleetwarm.podSecurity" . }}
{{- end }}

{{- define "fleetwarm.podSecurity" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  seccompProfile:
    type: RuntimeDefault
{{- end }}

{{- define "fleetwarm.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end }}

{{/* A quota or a LimitRange that admits the nodes' figures admits them for a Job too. */}}
{{- define "fleetwarm.jobContainer" -}}
resources: {{ (.Values.jobs).resources | default .Values.nodes.resources | toJson }}
{{ include "fleetwarm.containerSecurity" . }}
{{- end }}

{{- define "fleetwarm.keyVolume" -}}
- name: key
  secret:
    secretName: {{ .Values.fleetKeySecret | quote }}
    defaultMode: 0440
{{- end }}
