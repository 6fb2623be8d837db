# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]

tests:
  - name: a busy cluster that survives a brief failover raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="draftmesh-anchor", instance="a"}', values: 1x9 0 1x30 }
      - { series: 'draftmesh_serving{instance="a"}', values: 1x9 0 1x30 }
      - { series: 'draftmesh_serving{instance="b"}', values: 1x41 }
      - { series: 'draftmesh_gateway_anchors_serving{instance="g"}', values: 2x9 1 2x30 }
      - { series: 'draftmesh_ledger_term{instance="b"}', values: 1x9 2x31 }
      - { series: 'draftmesh_ledger_alarms_total{instance="b"}', values: 0x41 }
      - { series: 'draftmesh_ledger_refusals_total{reason="invalid"}', values: 0+60x41 }
      - { series: 'draftmesh_peers{state="drafting"}', values: 90x41 }
      - { series: 'draftmesh_peers{state="quarantined"}', values: 10x41 }
      - { series: 'vllm:num_requests_running', values: 100x41 }
    promql_expr_test:
      - expr: &fired count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples: []

  - name: a cluster that has vanished is down
    interval: 1m
    input_series:
      - { series: 'up{job="draftmesh-anchor", instance="a"}', values: 0x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="DraftmeshDown"}', value: 1 }
          - { labels: '{alertname="DraftmeshNoGateway"}', value: 1 }
          - { labels: '{alertname="DraftmeshNodeDown"}', value: 1 }

  - name: a lost quorum is not also reported for each anchor
    interval: 1m
    input_series:
      - { series: 'draftmesh_serving{instance="a"}', values: 0x10 }
      - { series: 'draftmesh_gateway_anchors_serving{instance="g"}', values: 0x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="DraftmeshDown"}', value: 1 }
          - { labels: '{alertname="DraftmeshNoGateway"}', value: 1 }

  - name: a cluster that serves, but has every lesser trouble, raises each
    interval: 1m
    input_series:
      - { series: 'draftmesh_serving{instance="a"}', values: 0x41 }
      - { series: 'draftmesh_serving{instance="b"}', values: 1x41 }
      - { series: 'draftmesh_serving{instance="c"}', values: 1x41 }
      - { series: 'draftmesh_gateway_anchors_serving{instance="g"}', values: 1x41 }
      - { series: 'draftmesh_ledger_term{instance="b"}', values: 1+1x41 }
      - { series: 'draftmesh_ledger_alarms_total{instance="b"}', values: 0x9 1x31 }
      - { series: 'draftmesh_ledger_rivals{instance="c"}', values: 0x9 1x6 0x24 }
      - { series: 'draftmesh_slowness{instance="b"}', values: 2x41 }
      - { series: 'draftmesh_ledger_refusals_total{reason="full"}', values: 0+60x41 }
      - { series: 'draftmesh_ledger_sync_seconds_bucket{le="0.128"}', values: 0+50x41 }
      - { series: 'draftmesh_ledger_sync_seconds_bucket{le="+Inf"}', values: 0+100x41 }
      - { series: 'vllm:time_to_first_token_seconds_bucket{le="7.5"}', values: 0+50x41 }
      - { series: 'vllm:time_to_first_token_seconds_bucket{le="+Inf"}', values: 0+100x41 }
      - { series: 'draftmesh_peers{state="drafting"}', values: 0x41 }
      - { series: 'draftmesh_peers{state="quarantined"}', values: 10x41 }
      - { series: 'vllm:num_requests_running', values: 100x41 }
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="DraftmeshAnchorNotServing"}', value: 1 }
          - { labels: '{alertname="DraftmeshFrequentElections"}', value: 1 }
          - { labels: '{alertname="DraftmeshFull"}', value: 1 }
          - { labels: '{alertname="DraftmeshGatewayCutOff"}', value: 1 }
          - { labels: '{alertname="DraftmeshLedgerAlarm"}', value: 1 }
          - { labels: '{alertname="DraftmeshLedgerSplit"}', value: 1 }
          - { labels: '{alertname="DraftmeshManyPeersQuarantined"}', value: 1 }
          - { labels: '{alertname="DraftmeshNoUsefulPeers"}', value: 1 }
          - { labels: '{alertname="DraftmeshSlowAnchor"}', value: 1 }
          - { labels: '{alertname="DraftmeshSlowDisk"}', value: 1 }
          - { labels: '{alertname="DraftmeshSlowFirstToken"}', value: 1 }

  - name: a service that loses a site names the site and its cell, and is not down
    interval: 1m
    input_series:
      - { series: 'up{job="draftmesh-anchor", instance="a", cell="0", site="north"}', values: 1x10 }
      - { series: 'up{job="draftmesh-anchor", instance="b", cell="1", site="east"}', values: 0x10 }
      - { series: 'up{job="draftmesh-anchor", instance="d", cell="directory", site="north"}', values: 1x10 }
      - { series: 'draftmesh_serving{instance="a", cell="0"}', values: 1x10 }
      - { series: 'draftmesh_directory_ready{instance="d", cell="directory"}', values: 1x10 }
      - { series: 'draftmesh_directory_whole{instance="d", cell="directory"}', values: 1x6 0x3 }
      - { series: 'draftmesh_gateway_anchors_serving{instance="g"}', values: 1x10 }
    promql_expr_test:
      - expr: count by (alertname, cell, site) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="DraftmeshCellDown", cell="1"}', value: 1 }
          - { labels: '{alertname="DraftmeshSiteDown", site="east"}', value: 1 }
          - { labels: '{alertname="DraftmeshNodeDown", cell="1", site="east"}', value: 1 }
      - expr: count(ALERTS{alertstate="firing", alertname="DraftmeshDirectoryDown"})
        eval_time: 10m
        exp_samples:
          - { labels: "{}", value: 1 }
