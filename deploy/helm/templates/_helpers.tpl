{{/* Each template takes a dict with the chart's context as "root", and a role's name as "role". */}}

{{- define "vaselka.labels" -}}
app.kubernetes.io/name: vaselka
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The role's zones, as JSON. The list is empty for a role that does not run. */}}
{{- define "vaselka.zones" -}}
{{- $zonesByName := dict }}
{{- $names := list }}
{{- range .root.Values.zones }}
{{- $_ := set $zonesByName .name . }}
{{- $names = append $names .name }}
{{- end }}
{{- $zones := list }}
{{- if or (ne .role "archiver") .root.Values.archive.url }}
{{- range (get .root.Values.roles .role).zones | default $names }}
{{- $zones = append $zones (get $zonesByName . | required (printf "roles.%s.zones has %q, expected one of %v" $.role . $names)) }}
{{- end }}
{{- end }}
{{- toJson $zones }}
{{- end }}

{{/* The role's first default port. The others have the offsets of deploy/config. */}}
{{- define "vaselka.basePort" -}}
{{- get (dict "router" 8400 "control" 8410 "origin" 8420 "relay" 8430 "edge" 8440 "ingest" 8450 "archiver" 8460) .role }}
{{- end }}

{{/* The role's flags, as YAML. */}}
{{- define "vaselka.settings" -}}
{{- $values := .root.Values }}
{{- $release := .root.Release }}
{{- $config := get $values.roles .role }}
{{- $clients := list }}
{{- $members := list }}
{{- range include "vaselka.zones" (dict "root" .root "role" "control") | fromJsonArray }}
{{- $zone := .name }}
{{- range until (int $values.roles.control.replicasPerZone) }}
{{- $name := printf "%s-control-%s-%d" $release.Name $zone . }}
{{- $host := printf "%s.%s-nodes.%s.svc" $name $release.Name $release.Namespace }}
{{- $clients = append $clients (printf "%s:8412" $host) }}
{{- $members = append $members (printf "%s=%s:8413" $name $host) }}
{{- end }}
{{- end -}}
certificate-dir: /etc/vaselka/secrets
etcd: {{ join "," $clients }}
metrics-listen: HOST:{{ add (include "vaselka.basePort" .) 9 }}
drain-timeout: {{ int $config.drainSeconds }}s
{{- if $config.storage }}
data-dir: /var/lib/vaselka/data
{{- end }}
{{- if and $values.archive.url (has .role (list "archiver" "control" "router" "edge")) }}
archive-url: {{ quote $values.archive.url }}
{{- end }}
{{- if has .role (list "router" "edge" "ingest") }}
tls-certificate: /etc/vaselka/public/tls.crt
tls-key: /etc/vaselka/public/tls.key
{{- end }}
{{- if eq .role "control" }}
etcd-members: {{ join "," $members }}
admin-token-file: /etc/vaselka/secrets/admin-token
http-listen: ""
https-listen: ":8410"
tls-url: https://{{ $release.Name }}-admin.{{ $release.Namespace }}.svc:8410
{{- else if eq .role "origin" }}
ingest-listen: "off"
{{- else if eq .role "router" }}
http-listen: ""
https-listen: ":8400"
tls-url: https://{{ $values.routerHost }}
{{- else if eq .role "edge" }}
http-listen: ""
https-listen: ":8443"
tls-url: https://{{ $values.machineHost }}:8443
{{- else if eq .role "ingest" }}
ingest-listen: ":1935"
ingest-address: {{ $values.machineHost }}:1935
{{- end }}
{{- end }}
