# This gives each control node a DNS name. The other nodes register their pods' addresses in etcd.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  # Members of etcd must reach each other before they are ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {{- include "vaselka.labels" (dict "root" . "role" "control") | nindent 4 }}
  ports:
    - {name: etcd, port: 8412}
    - {name: raft, port: 8413}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-admin
spec:
  selector: {{- include "vaselka.labels" (dict "root" . "role" "control") | nindent 4 }}
  ports:
    - {name: https, port: 8410, targetPort: https}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router
  annotations: {{ .Values.routerService.annotations | toJson }}
spec:
  type: {{ .Values.routerService.type }}
  {{- if ne .Values.routerService.type "ClusterIP" }}
  # This keeps viewers' addresses.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "vaselka.labels" (dict "root" . "role" "router") | nindent 4 }}
  ports:
    - {name: https, port: 443, targetPort: https}
