# For `promtool test rules`: twenty minutes of a healthy cluster, and of one with every trouble at once.
rule_files: [../../../../../deploy/alerts.yaml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - { series: 'up{job="stratum"}', values: 1x20 }
      - { series: 'stratum_catalog_leader{instance="a"}', values: 1x20 }
      - { series: 'stratum_catalog_uncompacted_files{instance="a"}', values: 40x20 }
      # A bulk load.
      - { series: 'stratum_compaction_debt_seconds{rows="all"}', values: 90x20 }
      - { series: 'stratum_compaction_debt_seconds{rows="live"}', values: 0x20 }
      # What a former leader last counted.
      - { series: 'stratum_catalog_leader{instance="b"}', values: 0x20 }
      - { series: 'stratum_catalog_uncompacted_files{instance="b"}', values: 9000x20 }
      - { series: stratum_catalog_terms_total, values: 0x10 1x10 }
      - { series: stratum_snapshot_age_seconds, values: 1x20 }
      - { series: 'stratum_request_seconds_bucket{route="/v1/logs", status="200", le="1"}', values: 0+1000x20 }
      - { series: 'stratum_request_seconds_bucket{route="/v1/logs", status="200", le="+Inf"}', values: 0+1000x20 }
      - { series: 'stratum_request_seconds_count{route="/v1/logs", status="200"}', values: 0+1000x20 }
      - { series: 'stratum_request_seconds_count{route="/v1/logs", status="503"}', values: 0+10x20 }
      - { series: 'stratum_request_seconds_count{route="/v1/logs", status="499"}', values: 0+1x20 }
      - { series: 'stratum_request_seconds_count{route="unknown", status="404"}', values: 0+10x20 }
      - { series: 'stratum_exports_dropped_total{status="404"}', values: 0x20 }
      - { series: 'stratum_request_seconds_count{route="/api/v1/sql", status="400"}', values: 0+10x20 }
      - { series: stratum_store_requests_total, values: 0+1000x20 }
      - { series: stratum_store_failures_total, values: 0+1x20 }
      - { series: stratum_store_checksum_mismatches_total, values: 0x20 }
      - { series: stratum_reload_failing, values: 0x20 }
      - { series: stratum_node_sick, values: 0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: troubled
    interval: 1m
    input_series:
      - { series: 'up{job="stratum"}', values: 0x20 }
      - { series: stratum_catalog_leader, values: 1x20 }
      - { series: stratum_catalog_uncompacted_files, values: 9000x20 }
      - { series: 'stratum_compaction_debt_seconds{rows="live"}', values: 6x20 }
      - { series: stratum_catalog_terms_total, values: 0+1x20 }
      - { series: stratum_snapshot_age_seconds, values: 0+60x20 }
      - { series: 'stratum_request_seconds_bucket{route="/v1/logs", status="200", le="10"}', values: 0+90x20 }
      - { series: 'stratum_request_seconds_bucket{route="/v1/logs", status="200", le="+Inf"}', values: 0+100x20 }
      - { series: 'stratum_request_seconds_count{route="/v1/logs", status="401"}', values: 0+10x20 }
      - { series: 'stratum_exports_dropped_total{status="401"}', values: 0+10x20 }
      - { series: 'stratum_request_seconds_count{route="/x.LogsService/Export", status="503"}', values: 0+10x20 }
      - { series: 'stratum_request_seconds_count{route="/api/v1/sql", status="504"}', values: 0+10x20 }
      - { series: 'stratum_query_wait_seconds_bucket{kind="sql", le="2"}', values: 0+90x20 }
      - { series: 'stratum_query_wait_seconds_bucket{kind="sql", le="+Inf"}', values: 0+100x20 }
      - { series: stratum_store_requests_total, values: 0+1000x20 }
      - { series: stratum_store_failures_total, values: 0+100x20 }
      - { series: stratum_store_checksum_mismatches_total, values: 0x10 1x10 }
      - { series: stratum_reload_failing, values: 1x20 }
      - { series: stratum_node_sick, values: 1x20 }
      - { series: stratum_catalog_unmerged_tables, values: 64x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StratumNodeDown"}', value: 1 }
          - { labels: '{alertname="StratumLeaderChanging"}', value: 1 }
          - { labels: '{alertname="StratumCatalogNotCompacting"}', value: 1 }
          - { labels: '{alertname="StratumSnapshotStale"}', value: 1 }
          - { labels: '{alertname="StratumNodeSick"}', value: 1 }
          - { labels: '{alertname="StratumAcksSlow"}', value: 1 }
          - { labels: '{alertname="StratumWritesRefused"}', value: 1 }
          - { labels: '{alertname="StratumDataDropped"}', value: 1 }
          - { labels: '{alertname="StratumBacklog"}', value: 1 }
          - { labels: '{alertname="StratumCompactionDebt"}', value: 1 }
          - { labels: '{alertname="StratumStoreErrors"}', value: 1 }
          - { labels: '{alertname="StratumDamagedData"}', value: 1 }
          - { labels: '{alertname="StratumQueriesWaiting"}', value: 1 }
          - { labels: '{alertname="StratumQueriesFailing"}', value: 1 }
          - { labels: '{alertname="StratumReloadFailing"}', value: 1 }

  - name: a file is lost
    interval: 1m
    input_series:
      - { series: stratum_store_checksum_mismatches_total, values: 0x20 }
      - { series: stratum_store_lost_reads_total, values: 0x10 1x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="StratumDamagedData", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: senders give up before their acks, and one export goes to a wrong path
    interval: 1m
    input_series:
      - { series: 'up{job="stratum"}', values: 1x20 }
      - { series: stratum_catalog_leader, values: 1x20 }
      - { series: 'stratum_request_seconds_count{route="/x.LogsService/Export", status="499"}', values: 0+10x20 }
      - { series: 'stratum_exports_dropped_total{status="404"}', values: 0x10 1x10 }
      - { series: stratum_streams_refused_total, values: 0+10x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StratumAcksSlow"}', value: 1 }
          - { labels: '{alertname="StratumWritesRefused"}', value: 1 }
          - { labels: '{alertname="StratumDataDropped"}', value: 1 }

  - name: no node has ever led
    interval: 1m
    input_series:
      - { series: 'up{job="stratum"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StratumNoLeader"}', value: 1 }

  - name: refused lines are writes, and no queries
    interval: 1m
    input_series:
      - { series: 'up{job="stratum"}', values: 1x20 }
      - { series: stratum_catalog_leader, values: 1x20 }
      - { series: 'stratum_request_seconds_count{route="/v1/logs", status="200"}', values: 0+940x20 }
      # It takes all three to pass 5%.
      - { series: 'stratum_request_seconds_count{route="/api/v1/lines", status="503"}', values: 0+20x20 }
      - { series: 'stratum_request_seconds_count{route="/loki/api/v1/push", status="503"}', values: 0+20x20 }
      - { series: 'stratum_request_seconds_count{route="/{index}/_bulk", status="429"}', values: 0+20x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="StratumWritesRefused"}', value: 1 }

  - name: queries over Flight SQL are refused
    interval: 1m
    input_series:
      - { series: 'stratum_request_seconds_count{route="/arrow.flight.protocol.FlightService/{method}", status="429"}', values: 0+20x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="StratumQueriesFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{}', value: 1 }

  - name: one node cannot reach a receiver, and another could not for a moment
    interval: 1m
    input_series:
      - { series: 'stratum_alert_deliveries_total{instance="a", outcome="failed"}', values: 0+12x20 }
      - { series: 'stratum_alert_deliveries_total{instance="b", outcome="failed"}', values: 0x17 9x2 }
      - { series: 'stratum_alert_deliveries_total{instance="b", outcome="sent"}', values: 0+2x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="StratumNotificationsFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{instance="a"}', value: 1 }
