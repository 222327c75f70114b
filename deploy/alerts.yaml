# For Prometheus, with one cluster scraped as the job "stratum". docs/runbook.md has a section for each alert.
groups:
  - name: stratum
    rules:
      - alert: StratumNodeDown
        expr: up{job="stratum"} == 0 or absent(up{job="stratum"})
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: A node cannot be scraped. }

      - alert: StratumNoLeader
        expr: (sum(stratum_catalog_leader) or vector(0)) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No node leads the catalog, so writes are refused, and as a rule queries too." }

      - alert: StratumLeaderChanging
        # A process that has led before its first scrape shows no increase.
        expr: |
          sum(increase(stratum_catalog_terms_total[15m])) > 5
            or sum(changes(stratum_start_time_seconds[15m]) and max_over_time(stratum_catalog_terms_total[15m]) > 0) > 5
        labels: { severity: ticket }
        annotations: { summary: The catalog keeps changing its leader. }

      - alert: StratumCatalogNotCompacting
        expr: max(stratum_catalog_unmerged_tables and stratum_catalog_leader == 1) > 24
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The catalog's own compactor makes no progress, so writes will stop." }

      - alert: StratumSnapshotStale
        expr: stratum_snapshot_age_seconds > 15
        for: 1m
        labels: { severity: page }
        annotations: { summary: A node is cut off from the catalog. }

      - alert: StratumNodeSick
        expr: stratum_node_sick == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A node is much worse off than its peers, and has left its work to them." }

      - alert: StratumAcksSlow
        # A 499 is a client that has hung up, as the Collector does after 5 s by default.
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(stratum_request_seconds_bucket{route=~"/v1/.*|.*/(Export|lines|push|_bulk)", status="200"}[5m]))) > 5
            or sum(rate(stratum_request_seconds_count{route=~"/v1/.*|.*/(Export|lines|push|_bulk)", status="499"}[5m]))
              / sum(rate(stratum_request_seconds_count{route=~"/v1/.*|.*/(Export|lines|push|_bulk)", status=~"200|499"}[5m])) > 0.01
        for: 10m
        labels: { severity: page }
        annotations: { summary: "One write in a hundred waits over 5 s for its ack, or is given up by its sender." }

      - alert: StratumWritesRefused
        expr: |
          sum(rate(stratum_request_seconds_count{route=~"/v1/.*|.*/(Export|lines|push|_bulk)", status=~"429|503"}[5m]))
            / sum(rate(stratum_request_seconds_count{route=~"/v1/.*|.*/(Export|lines|push|_bulk)"}[5m])) > 0.05
            or sum(rate(stratum_streams_refused_total[5m]))
              / sum(rate(stratum_request_seconds_count{route=~"/v1/.*|.*/(Export|lines|push|_bulk)"}[5m])) > 0.05
            or sum(rate(stratum_request_seconds_count{route="syslog", status!="200"}[5m]))
              / sum(rate(stratum_request_seconds_count{route="syslog"}[5m])) > 0.05
            or sum(rate(stratum_exports_refused_total{cause="key"}[5m])) > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "Over 5% of writes are told to retry, or a Collector's key is refused, so senders' queues are filling." }

      - alert: StratumDataDropped
        expr: |
          sum by (status) (increase(stratum_exports_dropped_total[30m])) > 0
            or sum by (reason) (increase(stratum_ingest_rejected_records_total[30m])) > 0
        labels: { severity: ticket }
        annotations: { summary: A sender's data has been refused for good. }

      - alert: StratumBacklog
        expr: max(stratum_catalog_uncompacted_files and stratum_catalog_leader == 1) > 2000
        for: 10m
        labels: { severity: page }
        annotations: { summary: "Compaction is behind, so queries on recent data are slow." }

      - alert: StratumCompactionDebt
        expr: max(stratum_compaction_debt_seconds{rows="live"}) > 3 or max(stratum_compaction_debt_seconds{rows="all"}) > 600
        for: 5m
        labels: { severity: page }
        annotations: { summary: "More is sent than compactors can merge and summarize, so queries slow down and heavy senders are refused." }

      - alert: StratumStoreErrors
        expr: sum by (instance) (rate(stratum_store_failures_total[5m])) / sum by (instance) (rate(stratum_store_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: page }
        annotations: { summary: Over 5% of a node's requests to the bucket fail. }

      - alert: StratumDamagedData
        expr: increase(stratum_store_checksum_mismatches_total[30m]) > 0 or increase(stratum_store_lost_reads_total[30m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "An object is missing from the bucket, or has other bytes than were written." }

      - alert: StratumQueriesWaiting
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(stratum_query_wait_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: page }
        annotations: { summary: One query in a hundred waits over a second before it starts. }

      - alert: StratumQueriesFailing
        expr: |
          sum(rate(stratum_request_seconds_count{route=~"/api/.*|/mcp|/arrow.flight.*", route!="/api/v1/lines", status=~"429|5.."}[5m]))
            / sum(rate(stratum_request_seconds_count{route=~"/api/.*|/mcp|/arrow.flight.*", route!="/api/v1/lines"}[5m])) > 0.05
        for: 10m
        labels: { severity: page }
        annotations: { summary: Over 5% of queries fail through no mistake of their own. }

      - alert: StratumNotificationsFailing
        # StratumRuleFailed would take the same path, so only this can say so.
        expr: rate(stratum_alert_deliveries_total{outcome="failed"}[3m]) > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A node cannot deliver the alerts of Stratum's own rules to a receiver." }

      - alert: StratumReloadFailing
        # After a minute without its keys a node refuses scrapes too, so its last word stands.
        expr: |
          stratum_reload_failing == 1
            or last_over_time(stratum_reload_failing[1d]) == 1 and on (instance) up == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "A node cannot read its keys or its certificate. Mend the file, and do not restart the node first." }
