{{- $originCounts := dict }}
{{- range include "vaselka.zones" (dict "root" $ "role" "origin") | fromJsonArray }}
{{- if .region }}
{{- $_ := set $originCounts .region (add (get $originCounts .region | default 0) $.Values.roles.origin.replicasPerZone) }}
{{- end }}
{{- end }}
{{- range $region, $count := $originCounts }}
{{- if lt (int $count) 2 }}
{{- fail (printf "region %q has %d origin, expected at least 2: add a zone, or raise roles.origin.replicasPerZone" $region (int $count)) }}
{{- end }}
{{- end }}
{{- range $role, $config := .Values.roles }}
{{- $context := dict "root" $ "role" $role }}
{{- $isOnHostNetwork := has $role (list "edge" "ingest") }}
{{- $isPublic := has $role (list "router" "edge" "ingest") }}
{{- $settings := include "vaselka.settings" $context | fromYaml }}
{{- range $name, $value := $config.settings }}
{{- /* toJson keeps a large number from becoming 1e+06. */}}
{{- $_ := set $settings $name (kindIs "string" $value | ternary $value (toJson $value)) }}
{{- end }}
{{- range include "vaselka.zones" $context | fromJsonArray }}
---
# A StatefulSet keeps each node's name, and never runs two processes under one. A pod cannot read its zone, so each zone has its own.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ .name }}
  labels: {{- include "vaselka.labels" $context | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $config.replicasPerZone }}
  # No node is ready before the control nodes and the origins have found each other.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would restart a role in all zones at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "vaselka.labels" $context | nindent 6 }}
      vaselka/zone: {{ quote .name }}
  template:
    metadata:
      labels:
        {{- include "vaselka.labels" $context | nindent 8 }}
        vaselka/zone: {{ quote .name }}
    spec:
      nodeSelector: {{- merge (dict "topology.kubernetes.io/zone" .name) ($config.nodeSelector | default dict) | toYaml | nindent 8 }}
      tolerations: {{ $config.tolerations | default list | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "vaselka.labels" $context | nindent 18 }}
      {{- if $isOnHostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      terminationGracePeriodSeconds: {{ add $config.drainSeconds ($config.preStopSeconds | default 0) 30 }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- with $.Values.images.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ quote . }}
        {{- end }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: vaselka
          image: {{ $isOnHostNetwork | ternary $.Values.images.ffmpeg $.Values.images.base | quote }}
          args:
            - {{ $role }}
            - --zone={{ .name }}
            {{- with .region }}
            - {{ printf "--region=%s" . | quote }}
            {{- end }}
            {{- range $name, $value := $settings }}
            - {{ printf "--%s=%s" $name $value | quote }}
            {{- end }}
          env:
            - {name: VASELKA_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: VASELKA_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: VASELKA_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          {{- if and (hasKey $settings "archive-url") $.Values.archive.credentialsSecret }}
          envFrom:
            - secretRef: {name: {{ quote $.Values.archive.credentialsSecret }}}
          {{- end }}
          ports:
            - {name: metrics, containerPort: {{ add (include "vaselka.basePort" $context) 9 }}}
            {{- if eq $role "control" }}
            - {name: https, containerPort: 8410}
            {{- else if eq $role "router" }}
            - {name: https, containerPort: 8400}
            {{- else if eq $role "edge" }}
            - {name: https, containerPort: 8443}
            {{- else if eq $role "ingest" }}
            - {name: ingest, containerPort: 1935}
            - {name: whip, containerPort: 1936, protocol: UDP}
            {{- end }}
          startupProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 1, failureThreshold: 120}
          # An overloaded node is slow, and a restart would add to the load.
          livenessProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          {{- if and $config.preStopSeconds (semverCompare ">=1.30.0-0" $.Capabilities.KubeVersion.Version) }}
          # kube-proxy forwards to a terminating pod only while its readiness probe passes, which SIGTERM ends.
          lifecycle: {preStop: {sleep: {seconds: {{ $config.preStopSeconds }}}}}
          {{- end }}
          resources: {{- toYaml $config.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/vaselka/secrets, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            {{- if $isPublic }}
            - {name: public, mountPath: /etc/vaselka/public, readOnly: true}
            {{- end }}
            {{- if $config.storage }}
            - {name: data, mountPath: /var/lib/vaselka}
            {{- end }}
      volumes:
        - name: secrets
          projected:
            defaultMode: 288
            sources:
              - secret: {name: {{ $.Release.Name }}-{{ $role }}}
              # This has the keys of the StatefulSet's pods. An earlier installation has them in the role's Secret.
              - secret: {name: {{ $.Release.Name }}-{{ $role }}-{{ .name }}, optional: true}
        - {name: temporary, emptyDir: {}}
        {{- if $isPublic }}
        - {name: public, secret: {secretName: {{ quote $.Values.publicTLSSecret }}, defaultMode: 288}}
        {{- end }}
  {{- with $config.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $config.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ . }}}}
  {{- end }}
{{- end }}
{{- end }}
