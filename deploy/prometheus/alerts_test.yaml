# promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a few hosts and one cut-off node page nobody
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_channels{instance="c1",health="ok"}', values: 100x5 }
      - { series: 'vaselka_cluster_channels{instance="c1",health="host"}', values: 10x5 }
      - { series: 'vaselka_cluster_channels{instance="c1",health="cluster"}', values: 0x5 }
      - { series: 'vaselka_etcd_current{instance="c1"}', values: 1x5 }
      - { series: 'vaselka_etcd_current{instance="c2"}', values: 1x5 }
      - { series: 'vaselka_etcd_current{instance="e1"}', values: 0x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaNodeCutOffFromEtcd",alertstate="firing",instance="e1",severity="warning"}' }

  - name: an ingest node that is cut off from the origins is reported
    interval: 1m
    input_series:
      - { series: 'vaselka_ingest_isolated{instance="i1"}', values: 1x5 }
      - { series: 'vaselka_ingest_isolated{instance="i2"}', values: 0x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaIngestNodeIsolated",alertstate="firing",instance="i1",severity="warning"}' }

  - name: a member without a leader is reported while the others have a quorum
    interval: 1m
    input_series:
      - { series: 'vaselka_etcd_current{instance="c1"}', values: 1x5 }
      - { series: 'etcd_server_has_leader{job="vaselka",instance="c1"}', values: 0x5 }
      - { series: 'etcd_server_has_leader{job="vaselka",instance="c2"}', values: 1x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEtcdMemberHasNoLeader",alertstate="firing",instance="c1",job="vaselka",severity="warning"}' }

  - name: an etcd outage is one alert, not one per node
    interval: 1m
    input_series:
      - { series: 'vaselka_etcd_current{instance="c1"}', values: 0x5 }
      - { series: 'vaselka_etcd_current{instance="e1"}', values: 0x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEtcdUnavailable",alertstate="firing",severity="page"}' }

  - name: a silent host's 503s do not count against an edge, and a full edge's do
    interval: 1m
    input_series:
      - { series: 'vaselka_edge_requests_total{instance="e1",outcome="served"}', values: 0+1000x5 }
      - { series: 'vaselka_edge_requests_total{instance="e1",outcome="not_ready"}', values: 0+500x5 }
      - { series: 'vaselka_edge_requests_total{instance="e2",outcome="served"}', values: 0+1000x5 }
      - { series: 'vaselka_edge_requests_total{instance="e2",outcome="overloaded"}', values: 0+50x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEdgeRefusesViewers",alertstate="firing",instance="e2",severity="page"}' }

  - name: a failed node is one alert, whichever state each control node sees
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_nodes{instance="c1",role="edge",state="down"}', values: 1x5 }
      - { series: 'vaselka_cluster_nodes{instance="c2",role="edge",state="unreachable"}', values: 1x5 }
      - { series: 'vaselka_cluster_nodes{instance="c1",role="ingest",state="draining"}', values: 1x5 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaNodesFailed",alertstate="firing",role="edge",severity="warning"}' }

  - name: etcd's quota warns first, and then pages
    interval: 1m
    input_series:
      - { series: 'etcd_server_quota_backend_bytes{instance="c1"}', values: 100x40 }
      - { series: 'etcd_mvcc_db_total_size_in_bytes{instance="c1"}', values: 60+1x40 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEtcdQuotaLow",alertstate="firing",severity="warning"}' }
      - expr: ALERTS
        eval_time: 35m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEtcdQuotaExhausted",alertstate="firing",severity="page"}' }

  - name: viewers who reach no edge are counted
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_viewers{instance="c1"}', values: 0x6 }
      - { series: 'vaselka_cluster_unstarted_viewers{instance="c1"}', values: 50x6 }
      - { series: 'vaselka_cluster_deal_reach_ratio{instance="c1"}', values: 0x6 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaViewersDoNotStart",alertstate="firing",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaDealReachLow",alertstate="firing",severity="page"}' }

  - name: stalls and lasting late answers page, and one late answer warns
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_stall_report_ratio{instance="c1"}', values: 0.02x8 }
      - { series: 'vaselka_http_late_answers_total{instance="e1"}', values: 0+5x8 }
      - { series: 'vaselka_http_late_answers_total{instance="e2"}', values: 0 1x7 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaPlayersStall",alertstate="firing",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEdgeAnswersLate",alertstate="firing",instance="e1",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEdgeAnsweredLate",alertstate="firing",instance="e1",severity="warning"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaEdgeAnsweredLate",alertstate="firing",instance="e2",severity="warning"}' }

  - name: denials of a control node count only outside an upgrade
    interval: 1m
    input_series:
      - { series: 'vaselka_node_info{instance="o1",role="origin",version="new"}', values: 1x30 }
      - { series: 'vaselka_node_info{instance="c1",role="control",version="old"}', values: 1x5 stale }
      - { series: 'vaselka_node_info{instance="c1",role="control",version="new"}', values: _x6 1x24 }
      - { series: 'vaselka_access_denials_total{instance="c1"}', values: 0+5x5 0x20 1x3 }
      - { series: 'vaselka_access_denials_total{instance="o1"}', values: 0 1x29 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaAccessDenied",alertstate="firing",instance="o1",severity="warning"}' }
      - expr: ALERTS
        eval_time: 30m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaAccessDenied",alertstate="firing",instance="c1",severity="warning"}' }

  - name: an upgrade that has reached only the edges explains the denials of a control node
    interval: 1m
    input_series:
      - { series: 'vaselka_node_info{instance="e1",role="edge",version="new"}', values: _x2 1x6 }
      - { series: 'vaselka_node_info{instance="c1",role="control",version="old"}', values: 1x8 }
      - { series: 'vaselka_access_denials_total{instance="c1"}', values: 0+5x8 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples: []
      - expr: ALERTS
        eval_time: 8m
        exp_samples: []

  - name: impaired channels page only if most control nodes see them
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_channels{instance="c1",health="cluster"}', values: 3x9 }
      - { series: 'vaselka_cluster_channels{instance="c2",health="cluster"}', values: 0x4 3x4 }
      - { series: 'vaselka_cluster_channels{instance="c3",health="cluster"}', values: 0x9 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 9m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaChannelsImpaired",alertstate="firing",severity="page"}' }

  - name: an outage of the archive's store warns, and a full spool pages
    interval: 1m
    input_series:
      - { series: 'vaselka_archive_backlog_seconds{instance="a1"}', values: 10 10+60x8 }
      - { series: 'vaselka_archive_spool_bytes{instance="a1"}', values: 1 1+20x4 100x3 }
      - { series: 'vaselka_archive_spool_limit_bytes{instance="a1"}', values: 100x9 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaArchiveBacklog",alertstate="firing",severity="warning"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaArchiveSpoolFull",alertstate="firing",instance="a1",severity="page"}' }

  - name: an origin's full spool pages, and an archiver's lasting errors warn
    interval: 1m
    input_series:
      - { series: 'vaselka_origin_spool_dropped_segments_total{instance="o1"}', values: 0x1 5x20 }
      - { series: 'vaselka_origin_spool_bytes{instance="o2"}', values: 0x1 90 0x20 }
      - { series: 'vaselka_origin_spool_limit_bytes{instance="o2"}', values: 100x22 }
      - { series: 'vaselka_archive_errors_total{instance="a1"}', values: 0+1x22 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaArchiveSpoolFull",alertstate="firing",instance="o1",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaArchiveSpoolFull",alertstate="firing",instance="o2",severity="page"}' }
      - expr: ALERTS
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaArchiveErrors",alertstate="firing",instance="a1",severity="warning"}' }

  - name: lasting refusals of recordings warn
    interval: 1m
    input_series:
      - { series: 'vaselka_replay_responses_total{code="200"}', values: 0+1000x12 }
      - { series: 'vaselka_replay_responses_total{code="503"}', values: 0+10x5 150+100x6 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 12m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaReplayUnavailable",alertstate="firing",severity="warning"}' }

  - name: a region is lost only if no control node hears it, and a failed link or a shed rung warns
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_region_reporting_nodes{instance="c1",region="a"}', values: 0x6 }
      - { series: 'vaselka_cluster_region_reporting_nodes{instance="c2",region="a"}', values: 0x6 }
      - { series: 'vaselka_cluster_region_reporting_nodes{instance="c1",region="b"}', values: 0x6 }
      - { series: 'vaselka_cluster_region_reporting_nodes{instance="c2",region="b"}', values: 9x6 }
      - { series: 'vaselka_fanout_detour_channels{instance="r1"}', values: 2x6 }
      - { series: 'vaselka_fanout_shed_channels{instance="r2"}', values: 1x6 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaRegionLost",alertstate="firing",region="a",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaRegionLinkFailed",alertstate="firing",instance="r1",severity="warning"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaRungsShed",alertstate="firing",instance="r2",severity="warning"}' }

  - name: a region with most of the capacity cannot be lost
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_viewers{instance="c1"}', values: 500x6 }
      - { series: 'vaselka_cluster_viewer_capacity{instance="c1"}', values: 1000x6 }
      - { series: 'vaselka_cluster_region_viewer_capacity{instance="c1",region="a"}', values: 600x6 }
      - { series: 'vaselka_cluster_region_viewer_capacity{instance="c1",region="b"}', values: 200x6 }
      - { series: 'vaselka_cluster_region_viewer_capacity{instance="c1",region="c"}', values: 200x6 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 6m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaRegionCapacityLow",alertstate="firing",region="a",severity="warning"}' }

  - name: a silent CDN and a late one are named, and an unused one is not
    interval: 15s
    input_series:
      - { series: 'vaselka_router_cdn_assignments_total{cdn="silent"}', values: 0+50x32 }
      - { series: 'vaselka_router_cdn_assignments_total{cdn="late"}', values: 0+50x32 }
      - { series: 'vaselka_edge_cdn_requests_total{cdn="silent"}', values: 7x32 }
      - { series: 'vaselka_edge_cdn_requests_total{cdn="unused"}', values: 0x32 }
      - { series: 'vaselka_edge_cdn_requests_total{cdn="late"}', values: 0+500x32 }
      - { series: 'vaselka_edge_cdn_timed_seconds_total{cdn="late"}', values: 0+1500x32 }
      - { series: 'vaselka_edge_cdn_on_time_seconds_total{cdn="late"}', values: 0+750x32 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaCDNSilent",alertstate="firing",cdn="silent",severity="page"}' }
          - { value: 1, labels: 'ALERTS{alertname="VaselkaCDNDealReachLow",alertstate="firing",cdn="late",severity="warning"}' }

  - name: an origin's spool warns only if no archiver empties it
    interval: 1m
    input_series:
      - { series: 'vaselka_origin_spool_bytes{instance="o1"}', values: 0 500 0 0 0+500x4 0 }
      - { series: 'vaselka_origin_spool_bytes{instance="o2"}', values: 0x9 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 3m, exp_samples: [] }
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 8m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaOriginsAwaitArchivers",alertstate="firing",severity="warning"}' }
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }

  - name: outputs page only if at least five fail, and more than are live, however many control nodes count them
    interval: 1m
    input_series:
      - { series: 'vaselka_cluster_outputs{instance="c1",state="failing"}', values: 4x3 20x3 20x3 }
      - { series: 'vaselka_cluster_outputs{instance="c2",state="failing"}', values: 4x3 20x3 20x3 }
      - { series: 'vaselka_cluster_outputs{instance="c1",state="live"}', values: 0x3 30x3 10x3 }
      - { series: 'vaselka_cluster_outputs{instance="c2",state="live"}', values: 0x3 30x3 10x3 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 3m, exp_samples: [] }
      - { expr: ALERTS, eval_time: 7m, exp_samples: [] }
      - expr: ALERTS
        eval_time: 11m
        exp_samples:
          - { value: 1, labels: 'ALERTS{alertname="VaselkaOutputsFailing",alertstate="firing",severity="page"}' }
