receivers:
  file_log:
    include: ["${env:FILE}"]
    start_at: beginning
    resource: {service.name: shop}
    # The exporter gives a log without a time that of its reading.
    operators:
      - type: regex_parser
        regex: '^(?P<written>\S+)'
        timestamp: {parse_from: attributes.written, layout_type: gotime, layout: "2006-01-02T15:04:05.999999999Z07:00"}

exporters:
  elasticsearch:
    endpoint: ${env:URL}
    api_key: ${env:KEY}
    retry: {max_retries: 10000, max_interval: 1s}
    timeout: 1h
    sending_queue:
      batch: {flush_timeout: 1s}

service:
  pipelines:
    logs: {receivers: [file_log], exporters: [elasticsearch]}
  telemetry:
    metrics: {level: none}
