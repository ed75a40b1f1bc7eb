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
