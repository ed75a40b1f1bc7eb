{{- range $role, $config := .Values.roles }}
{{- $context := dict "root" $ "role" $role }}
{{- if include "vaselka.zones" $context | fromJsonArray }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "vaselka.labels" $context | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "vaselka.labels" $context | nindent 6 }}
{{- end }}
{{- end }}
