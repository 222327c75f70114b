// Logs through the OpenTelemetry SDK for Node.js, at its defaults. Set OTEL_EXPORTER_OTLP_ENDPOINT.
//
// Usage: emit.mjs simple|batch REPLICAS
//
// Each line of stdin is a JSON object: {"bodies": [...], "pause_ms": N}. Every replica logs those bodies
// and flushes. Then it prints an empty line.

import { createInterface } from "node:readline";

import { OTLPLogExporter } from "@opentelemetry/exporter-logs-otlp-http";
import { BatchLogRecordProcessor, LoggerProvider, SimpleLogRecordProcessor } from "@opentelemetry/sdk-logs";

const [kind, replicas] = process.argv.slice(2);
const Processor = kind === "simple" ? SimpleLogRecordProcessor : BatchLogRecordProcessor;
const providers = Array.from(
  { length: Number(replicas) },
  () => new LoggerProvider({ processors: [new Processor({ exporter: new OTLPLogExporter() })] }),
);
const loggers = providers.map((provider) => provider.getLogger("job"));

// It blocks, so that no timer of the SDK cuts a batch short, however busy the machine is.
const pause = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

for await (const line of createInterface({ input: process.stdin })) {
  const { bodies, pause_ms } = JSON.parse(line);
  for (const body of bodies) {
    loggers.forEach((logger) => logger.emit({ body }));
    pause(pause_ms);
  }
  await Promise.all(providers.map((provider) => provider.forceFlush()));
  console.log();
}
await Promise.all(providers.map((provider) => provider.shutdown()));
