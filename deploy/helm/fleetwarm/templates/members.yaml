{{- /* Has the members follow nodes.count. "helm template" sees no cluster, and gets none of this. */}}
{{- with lookup "v1" "PersistentVolumeClaim" .Release.Namespace "" }}
{{- $name := $.Release.Name }}{{ $count := int $.Values.nodes.count }}
{{- $volumes := 0 }}
{{- range $claim := .items }}{{ range $i := until 7 }}
{{- if eq $claim.metadata.name (print "data-" $name "-" $i) }}{{ $volumes = max $volumes (add1 $i) }}{{ end }}
{{- end }}{{ end }}
{{- $record := lookup "v1" "ConfigMap" $.Release.Namespace (print $name "-members") }}
{{- $shrinks := false }}{{ $grows := false }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- /* "kubectl scale" changes the pods, and leaves the members as they were. */}}
{{- $shrinks = lt $count (int (max .spec.replicas (dig "data" "count" 0 $record))) }}
{{- /* Pods that an earlier upgrade has yet to add are not ready, but those that it is stopping may be. */}}
{{- $grows = gt $count (int (min .spec.replicas (int .status.readyReplicas))) }}
{{- else }}
{{- $grows = gt $volumes 0 }}
{{- $kept := dig "data" "count" $volumes $record | int }}
{{- if and $grows (gt $kept $count) }}
{{- fail (printf "the volumes data-%s-* are of a cluster of %d nodes, which saves nothing until all have started. Install with nodes.count=%d and then upgrade to %d, or delete those volumes for an empty cache" $name $kept $kept $count) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-members
  # It outlasts the release, as the volumes do.
  annotations: {helm.sh/resource-policy: keep}
data: {count: {{ quote $count }}}
---
{{- $remove := print $name "-remove" }}
{{- $owner := lookup "v1" "ServiceAccount" $.Release.Namespace $remove }}
{{- $left := and (not $shrinks) (lookup "batch/v1" "Job" $.Release.Namespace $remove) }}
# No pod uses this account. It owns a removal's Job, so deleting it ends a failed upgrade's removal.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $remove }}
---
# Helm deletes the account to make way for this hook, and later makes it anew.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $remove }}
  annotations:
    helm.sh/hook: pre-rollback{{ if and $left $owner }},pre-upgrade{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
{{- $ending := ternary (list $remove) list (and (not (empty $left)) (not $owner)) }}
{{- if $shrinks }}{{ range (lookup "batch/v1" "Job" $.Release.Namespace "").items }}
{{- if and (regexMatch (print "^" (regexQuoteMeta $name) "-add-[0-9]+$") .metadata.name) (not (.status).succeeded) }}
{{- $ending = append $ending .metadata.name }}
{{- end }}{{ end }}{{ end }}
{{- range $ending }}
---
# This Job has no pod. An unfinished growth makes way for it, as does a removal that no account owns.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ . }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  completions: 0
  template:
    spec:
      restartPolicy: Never
      {{- include "fleetwarm.pod" $ | nindent 6 }}
      containers:
        - name: none
          image: {{ quote $.Values.image }}
          {{- include "fleetwarm.jobContainer" $ | nindent 10 }}
{{- end }}
{{- /* An upgrade that backs off from an unfinished change needs both Jobs. */}}
{{- range $removes := list true false }}{{ if ternary $shrinks $grows $removes }}
{{- $seconds := ternary (int (($.Values.jobs).removalSeconds | default 240)) 4500 $removes }}
---
apiVersion: batch/v1
kind: Job
metadata:
  {{- if $removes }}
  name: {{ $remove }}
  {{- with $owner | default (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name) }}
  ownerReferences:
    - {apiVersion: {{ .apiVersion }}, kind: {{ .kind }}, name: {{ quote .metadata.name }}, uid: {{ quote .metadata.uid }}}
  {{- end }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
  {{- else }}
  {{- /* Adding is no hook: "helm upgrade --wait" would wait for the new pods first. */}}
  name: {{ $name }}-add-{{ $.Release.Revision }}
  {{- end }}
spec:
  activeDeadlineSeconds: {{ $seconds }}
  # After an install, each try fails until the nodes have opened their stores.
  backoffLimit: 20
  template:
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      {{- include "fleetwarm.pod" $ | nindent 6 }}
      containers:
        - name: members
          image: {{ quote $.Values.image }}
          args:
            - members
            - {{ ternary "remove" "add" $removes }}
            {{- if $removes }}
            - --if-member
            {{- /* The deadline deletes the pod and its log, so the command gives up sooner. */}}
            - --timeout={{ div (mul $seconds 3) 4 }}s
            {{- end }}
            {{- range ternary (untilStep $count 7 1) (until $count) $removes }}
            - {{ $name }}-{{ . }}.{{ $name }}:7400
            {{- end }}
          env:
            - {name: FLEETWARM_CACHE, value: {{ include "fleetwarm.cache" $ | quote }}}
            - {name: FLEETWARM_KEY_FILE, value: /etc/fleetwarm/fleet.key}
          {{- include "fleetwarm.jobContainer" $ | nindent 10 }}
          volumeMounts:
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
      volumes:
        {{- include "fleetwarm.keyVolume" $ | nindent 8 }}
{{- end }}{{ end }}
{{- end }}
