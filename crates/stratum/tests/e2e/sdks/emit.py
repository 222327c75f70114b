"""Logs through the OpenTelemetry SDK for Python, at its defaults. Set OTEL_EXPORTER_OTLP_ENDPOINT.

Usage: emit.py grpc|http

Each line of stdin is a JSON object: {"bodies": [...], "pause_ms": N}. It logs those bodies within one span,
flushes, and prints an empty line.
"""

import importlib
import json
import sys
import time

from opentelemetry.sdk.logs import LoggerProvider
from opentelemetry.sdk.logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

exporters = f"opentelemetry.exporter.otlp.proto.{sys.argv[1]}"
logs, traces = LoggerProvider(), TracerProvider()
logs.add_log_record_processor(
    BatchLogRecordProcessor(importlib.import_module(f"{exporters}.log_exporter").OTLPLogExporter())
)
traces.add_span_processor(BatchSpanProcessor(importlib.import_module(f"{exporters}.trace_exporter").OTLPSpanExporter()))
logger, tracer = logs.get_logger("job"), traces.get_tracer("job")

for order in map(json.loads, sys.stdin):
    started = time.monotonic()
    with tracer.start_as_current_span("job"):
        for number, body in enumerate(order["bodies"]):
            # By the clock, so that the rate holds although a sleep may be longer than was asked for.
            if (early := started + number * order["pause_ms"] / 1000 - time.monotonic()) > 0:
                time.sleep(early)
            logger.emit(body=body)
    assert logs.force_flush(240_000) and traces.force_flush(240_000)
    print(flush=True)
