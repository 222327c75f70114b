"""Sends a trace with a log in it through the OpenTelemetry SDK, and prints the trace's id.

Usage: export.py grpc|http ENDPOINT
"""

import sys

from opentelemetry._logs import SeverityNumber
from opentelemetry.sdk._logs import LoggerProvider
from opentelemetry.sdk._logs.export import BatchLogRecordProcessor
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import SpanKind, StatusCode

protocol, endpoint = sys.argv[1:]
if protocol == "grpc":
    from opentelemetry.exporter.otlp.proto.grpc._log_exporter import OTLPLogExporter
    from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter

    logs_url = traces_url = endpoint
else:
    from opentelemetry.exporter.otlp.proto.http._log_exporter import OTLPLogExporter
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter

    logs_url, traces_url = f"{endpoint}/v1/logs", f"{endpoint}/v1/traces"

resource = Resource.create({"service.name": f"python-{protocol}"})
traces = TracerProvider(resource=resource)
traces.add_span_processor(BatchSpanProcessor(OTLPSpanExporter(endpoint=traces_url, timeout=120)))
logs = LoggerProvider(resource=resource)
logs.add_log_record_processor(BatchLogRecordProcessor(OTLPLogExporter(endpoint=logs_url, timeout=120)))

tracer = traces.get_tracer("shop")
with tracer.start_as_current_span("checkout", kind=SpanKind.SERVER) as checkout:
    with tracer.start_as_current_span("charge", kind=SpanKind.CLIENT, attributes={"cents": 1250}) as charge:
        charge.set_status(StatusCode.ERROR)
        logs.get_logger("shop").emit(
            body="card declined", severity_number=SeverityNumber.ERROR, attributes={"tried": ["visa", "amex"]}
        )

assert traces.force_flush(120_000) and logs.force_flush(120_000)
print(f"{checkout.get_span_context().trace_id:032x}")
