// Logs each line of stdin with winston-loki, at the time with which the line begins.
// Usage: node loki.mjs URL KEY json|protobuf

import { createInterface } from "node:readline";
import winston from "winston";
import LokiTransport from "winston-loki";

const [host, key, encoding] = process.argv.slice(2);
const transport = new LokiTransport({
  host: `${host}/lenient`,
  basicAuth: `anyone:${key}`,
  json: encoding === "json",
  labels: { service_name: "shop" },
  format: winston.format.printf((info) => info.message),
  interval: 0.1,
  replaceTimestamp: false,
});
if (Boolean(transport.batcher.options.json) !== (encoding === "json")) throw new Error("snappy is missing");
// After a failure it would wait for a minute.
transport.batcher.circuitBreakerInterval = 100;
const logger = winston.createLogger({ transports: [transport] });
for await (const message of createInterface({ input: process.stdin })) {
  logger.log({ level: "info", message, timestamp: message.split(" ")[0] });
}
