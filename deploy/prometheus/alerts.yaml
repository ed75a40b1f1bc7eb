# Alert rules for a scrape job named "vaselka". Every control node exports the vaselka_cluster_* values, hence max(),
# or the median where one that is cut off from other nodes would see a fault.
# Severity "page" means that viewers are affected or soon will be.
groups:
  - name: vaselka
    rules:
      - alert: VaselkaChannelsImpaired
        expr: quantile(0.5, vaselka_cluster_channels{health="cluster"}) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} channels are impaired inside the cluster. The cluster page names the nodes."

      - alert: VaselkaChannelsUnexplained
        expr: quantile(0.5, vaselka_cluster_channels{health="unknown"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} channels have a problem whose cause no node has recorded."

      - alert: VaselkaManyHostsImpaired
        expr: >-
          max(vaselka_cluster_channels{health="host"})
          > clamp_min(0.2 * max(sum by (instance) (vaselka_cluster_channels{health!="offline"})), 5)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} hosts have problems at once, which points to the network in front of the origins."

      - alert: VaselkaEtcdUnavailable
        expr: avg(vaselka_etcd_current) < 0.5
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Most nodes cannot reach an etcd quorum. Channels keep playing, but none can start or fail over.

      - alert: VaselkaEdgeRefusesViewers
        expr: >-
          sum by (instance) (rate(vaselka_edge_requests_total{outcome=~"overloaded|unconfirmed"}[2m]))
          / sum by (instance) (rate(vaselka_edge_requests_total[2m])) > 0.01
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is full, or cut off from the origins."

      - alert: VaselkaRouterHasNoEdge
        expr: sum by (instance) (rate(vaselka_router_responses_total{code="503"}[2m])) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no edge to send new viewers to."

      - alert: VaselkaNodeDown
        expr: up{job="vaselka"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: VaselkaNodesFailed
        expr: quantile by (role) (0.5, sum by (instance, role) (vaselka_cluster_nodes{state=~"down|unreachable"})) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: '{{ $value }} {{ $labels.role }} nodes have failed. Restart them, or run "vaselka node remove".'

      - alert: VaselkaRegionLost
        expr: max by (region) (vaselka_cluster_region_reporting_nodes) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No node of {{ $labels.region }} reports. Its viewers play elsewhere, and the loss of another region would stop etcd."

      - alert: VaselkaRegionLinkFailed
        expr: vaselka_fanout_detour_channels > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the writers of {{ $value }} channels, and receives them through a third region."

      - alert: VaselkaRegionCapacityLow
        expr: >-
          scalar(max(vaselka_cluster_viewers))
          > scalar(max(vaselka_cluster_viewer_capacity)) - max by (region) (vaselka_cluster_region_viewer_capacity)
          and on () count(max by (region) (vaselka_cluster_region_viewer_capacity)) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The other regions could not absorb the loss of {{ $labels.region }}."

      - alert: VaselkaRungsShed
        expr: vaselka_fanout_shed_channels > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The far link of {{ $labels.instance }} cannot carry the upper rungs of {{ $value }} channels."

      - alert: VaselkaCDNSilent
        expr: >-
          sum by (cdn) (increase(vaselka_router_cdn_assignments_total{cdn!=""}[1m])) > 10
          and sum by (cdn) (increase(vaselka_edge_cdn_requests_total[1m])) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: 'Routers send viewers to {{ $labels.cdn }}, and no edge gets a request from it. Set its weight to 0 with "vaselka pathway set".'

      - alert: VaselkaCDNDealReachLow
        expr: >-
          sum by (cdn) (rate(vaselka_edge_cdn_on_time_seconds_total[2m]))
          / (sum by (cdn) (rate(vaselka_edge_cdn_timed_seconds_total[2m])) > 20) < 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the viewers on {{ $labels.cdn }} would see a deal within 3 s."

      - alert: VaselkaViewersDoNotStart
        expr: max(vaselka_cluster_unstarted_viewers) > clamp_min(0.05 * max(vaselka_cluster_viewers), 5)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanize }} viewers get no picture. Check the edges' public URLs and certificates."

      - alert: VaselkaDealReachLow
        expr: max(vaselka_cluster_deal_reach_ratio) < 0.75
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of viewers would see a deal within 3 s."

      - alert: VaselkaEtcdQuotaLow
        expr: max(etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes) > 0.7 <= 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: &quota 'etcd uses {{ $value | humanizePercentage }} of its quota. Run "vaselka node defragment".'

      - alert: VaselkaEtcdQuotaExhausted
        expr: max(etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes) > 0.9
        labels: { severity: page }
        annotations:
          summary: *quota

      # During an upgrade, control nodes refuse the etcd keys that only the newer origins, relays and edges know.
      - alert: VaselkaAccessDenied
        expr: >-
          increase(vaselka_access_denials_total[10m]) > 0
          unless on (instance) (
            last_over_time(vaselka_node_info{role="control"}[10m])
            and on () count(count by (version) (last_over_time(vaselka_node_info{role=~"control|origin|relay|edge"}[11m]))) > 1
          )
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused what a peer's certificate does not permit. Its log has the request."

      - alert: VaselkaNodeCutOffFromEtcd
        expr: vaselka_etcd_current == 0 and on () avg(vaselka_etcd_current) >= 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so it is not registered and gets no new work."

      - alert: VaselkaIngestNodeIsolated
        expr: vaselka_ingest_isolated == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is cut off from the origins, so it refuses hosts."

      - alert: VaselkaEtcdMemberHasNoLeader
        expr: etcd_server_has_leader{job="vaselka"} == 0 and on () avg(vaselka_etcd_current) >= 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is cut off from the other etcd members. Check its Raft port before you restart another."

      - alert: VaselkaEdgeAnswersLate
        expr: increase(vaselka_http_late_answers_total[2m]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps answering blocking requests after 600 ms. Check its stalls and its machine's CPU."

      - alert: VaselkaEdgeAnsweredLate
        expr: increase(vaselka_http_late_answers_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has answered blocking requests after 600 ms. Check its stalls and its machine's CPU."

      - alert: VaselkaEdgeCapacityLow
        expr: max(vaselka_cluster_viewers) / max(vaselka_cluster_viewer_capacity) > 2 / 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The edges could not absorb the loss of one zone of three.

      - alert: VaselkaChannelsUnderReplicated
        expr: max(vaselka_cluster_under_replicated_channels) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} channels have fewer than three stores, or too few zones. Add origins, or restart those that are down."

      - alert: VaselkaCommitsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(vaselka_origin_commit_delay_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit delay on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: VaselkaDiskErrors
        expr: increase(vaselka_log_disk_errors_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."

      - alert: VaselkaPlayersStall
        expr: max(avg_over_time(vaselka_cluster_stall_report_ratio[2m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: More than 1% of player reports show a stall.

      - alert: VaselkaWebhooksFail
        expr: sum(increase(vaselka_webhook_events_total{outcome!="delivered"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The webhook receiver has been refusing events.

      - alert: VaselkaArchiveBacklog
        expr: max(vaselka_archive_backlog_seconds) > 60
        labels: { severity: warning }
        annotations:
          summary: Recordings are {{ $value | humanizeDuration }} behind. The archivers' logs have the store's errors.

      - alert: VaselkaArchiveSpoolFull
        expr: >-
          vaselka_archive_spool_bytes / vaselka_archive_spool_limit_bytes > 0.8 or increase(vaselka_archive_dropped_segments_total[5m]) > 0
          or vaselka_origin_spool_bytes / vaselka_origin_spool_limit_bytes > 0.8 or increase(vaselka_origin_spool_dropped_segments_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "The spool of {{ $labels.instance }} is nearly full, or it has dropped media. Recordings are about to get gaps."

      - alert: VaselkaArchiveErrors
        expr: increase(vaselka_archive_errors_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Uploads, expiries or deletions of {{ $labels.instance }} keep failing. Its log has the errors."

      - alert: VaselkaRecordingGap
        expr: sum(increase(vaselka_archive_missing_segments_total[15m])) > 0
        labels: { severity: page }
        annotations:
          summary: Recordings lack segments that were broadcast. The archivers' logs name them.

      - alert: VaselkaOriginsAwaitArchivers
        expr: sum(vaselka_origin_spool_bytes) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Origins keep media that no archiver has taken. Recordings get gaps once their spools are full.

      # One seller's wrong key is reported by a webhook.
      - alert: VaselkaOutputsFailing
        expr: max(vaselka_cluster_outputs{state="failing"}) >= 5 and max(vaselka_cluster_outputs{state="failing"}) > max(vaselka_cluster_outputs{state="live"})
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Most outputs fail. Check the relays' outgoing connections; "vaselka channel outputs" has the errors.

      - alert: VaselkaReplayUnavailable
        expr: sum(rate(vaselka_replay_responses_total{code="503"}[2m])) / sum(rate(vaselka_replay_responses_total[2m])) > 0.05
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: Requests for recordings fail. If vaselka_replay_errors_total rises, nodes cannot read the store. Otherwise live viewers leave the edges no capacity.

      - alert: VaselkaNodeCertificateExpires
        expr: min(vaselka_node_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: A node certificate or its CA expires within 30 days. Renew it, and copy the files to the nodes.
