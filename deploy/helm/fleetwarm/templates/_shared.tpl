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

{{/* Not empty if Helm can read the cluster, which "helm template" cannot. */}}
{{- define "fleetwarm.seesCluster" -}}
{{ if lookup "v1" "PersistentVolumeClaim" .Release.Namespace "" }}yes{{ end }}
{{- end }}

{{/* The version of MutatingAdmissionPolicy to use, if any. */}}
{{- define "fleetwarm.policyVersion" -}}
{{- if .Values.annotation }}
{{- $found := "" }}
{{- range list "admissionregistration.k8s.io/v1beta1" "admissionregistration.k8s.io/v1" }}
{{- if $.Capabilities.APIVersions.Has (print . "/MutatingAdmissionPolicy") }}{{ $found = . }}{{ end }}
{{- end }}
{{- with .Values.policyVersion }}{{ $found = print "admissionregistration.k8s.io/" . }}{{ end }}
{{- if not (or $found (include "fleetwarm.seesCluster" .)) }}
{{- fail "cannot tell which version of MutatingAdmissionPolicy the cluster has, and without it annotated pods start cold. Set policyVersion to v1 or v1beta1, as 'kubectl api-resources' shows, or annotation to false" }}
{{- end }}
{{- $found }}
{{- end }}
{{- end }}

{{- define "fleetwarm.pod" -}}
nodeSelector: {kubernetes.io/arch: amd64}
{{ include "fleetwarm.podSecurity" . }}
{{- end }}

{{- define "fleetwarm.podSecurity" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  {{- /* With "--reuse-values", an earlier release's values have no such key. */}}
  {{- with dig "user" 10001 .Values.AsMap }}
  runAsUser: {{ int . }}
  fsGroup: {{ int . }}
  {{- end }}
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
