{{- with .Values.expiry.policy }}
{{- $name := print $.Release.Name "-expiry" }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  policy: {{ toJson . }}
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: {{ $name }}}
spec:
  schedule: {{ quote $.Values.expiry.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # A run that cannot do its work stays failed, so that an alert sees it.
      backoffLimit: 0
      activeDeadlineSeconds: 1800
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          {{- include "fleetwarm.pod" $ | nindent 10 }}
          containers:
            - name: expire
              image: {{ quote $.Values.image }}
              args: [expire, --policy, /etc/fleetwarm-expiry/policy{{ if $.Values.expiry.ignoreLostUses }}, --ignore-lost-uses{{ end }}]
              env:
                - {name: FLEETWARM_CACHE, value: {{ include "fleetwarm.cache" $ | quote }}}
                - {name: FLEETWARM_KEY_FILE, value: /etc/fleetwarm/fleet.key}
              {{- include "fleetwarm.jobContainer" $ | nindent 14 }}
              volumeMounts:
                - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
                - {name: policy, mountPath: /etc/fleetwarm-expiry, readOnly: true}
          volumes:
            {{- include "fleetwarm.keyVolume" $ | nindent 12 }}
            - name: policy
              configMap: {name: {{ $name }}}
{{- end }}
