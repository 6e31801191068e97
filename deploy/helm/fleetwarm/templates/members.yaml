{{- /* Has the members follow nodes.count. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $name := $.Release.Name }}{{ $count := int $.Values.nodes.count }}
{{- $shrinks := lt $count (int .spec.replicas) }}
{{- /* Pods that an earlier upgrade has yet to add are not ready. */}}
{{- if or $shrinks (gt $count (int .status.readyReplicas)) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ ternary "remove" "add" $shrinks }}-{{ $.Release.Revision }}
  {{- /* Adding is no hook: "helm upgrade --wait" would wait for the new pods first. */}}
  {{- if $shrinks }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: hook-succeeded
  {{- end }}
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      {{- include "fleetwarm.podSecurity" $ | nindent 6 }}
      containers:
        - name: members
          image: {{ quote $.Values.image }}
          args:
            - members
            - {{ ternary "remove" "add" $shrinks }}
            {{- if $shrinks }}
            - --if-member
            {{- end }}
            {{- range ternary (untilStep $count 7 1) (until $count) $shrinks }}
            - {{ $name }}-{{ . }}.{{ $name }}:7400
            {{- end }}
          env:
            - {name: FLEETWARM_CACHE, value: {{ include "fleetwarm.cache" $ | quote }}}
            - {name: FLEETWARM_KEY_FILE, value: /etc/fleetwarm/fleet.key}
          {{- include "fleetwarm.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
      volumes:
        {{- include "fleetwarm.keyVolume" $ | nindent 8 }}
{{- end }}
{{- end }}
