// Writes and reads with two clients that were made for Loki, and fails if either is surprised.
// Usage: node clients.mjs URL

import assert from "node:assert/strict";
import { GrafanaApi } from "@myunisoft/loki";
import perses from "./node_modules/@perses-dev/loki-plugin/lib/cjs/model/loki-client.js";

const url = process.argv[2];
const end = Math.floor(Date.now() / 60_000) * 60 - 60;
const [start, selector] = [end - 180, '{app="shop"}'];
const lines = ['{"msg":"paid","cents":5}', '{"msg":"charge failed","reason":"do_not_honor"}', "GET /cart 200"];
const stream = { app: "shop", service_name: "shop" };
const errors = `${selector} |= "do_not_honor"`;
const counts = `sum by (app) (count_over_time(${selector} [1m]))`;

const { Loki } = new GrafanaApi({ remoteApiURL: url });
await Loki.push([{ stream: { app: "shop" }, values: lines.map((line, at) => [`${start + 30 + at * 60}000000000`, line]) }]);

assert.deepEqual((await Loki.queryRange(errors, { start: "1h" })).logs, [lines[1]]);
const [{ path, status }] = (await Loki.queryRange(selector, { pattern: "GET <path> <status>" })).logs;
assert.deepEqual([path, status], ["/cart", "200"]);
const [parsed] = (await Loki.queryRangeStream(`${errors} | json`)).streams;
assert.equal(parsed.labels.reason, "do_not_honor");
assert.deepEqual((await Loki.queryRangeMatrix(counts, { start, end })).metrics.map((it) => it.labels), [{ app: "shop" }]);
assert.deepEqual(await Loki.labels(), ["app", "service_name"]);
assert.deepEqual(await Loki.labelValues("app", { start: "1h" }), ["shop"]);
assert.deepEqual(await Loki.series(selector), [stream]);

const [options, times] = [{ datasourceUrl: url }, { start: `${start}`, end: `${end}` }];
const logs = await perses.queryRange({ query: selector, ...times, direction: "forward" }, options);
assert.deepEqual(logs.data.result.flatMap((it) => it.values.map((value) => value[1])), lines);
const chart = await perses.queryRange({ query: counts, ...times, step: "1m" }, options);
assert.deepEqual(chart.data.result, [{ metric: { app: "shop" }, values: [60, 120, 180].map((it) => [start + it, "1"]) }]);
const instant = await perses.query({ query: `sum(count_over_time(${selector} [1h]))` }, options);
assert.equal(instant.data.result[0].value[1], "3");
assert.deepEqual((await perses.labels(times.start, times.end, options)).data, ["app", "service_name"]);
assert.deepEqual((await perses.labelValues("app", times.start, times.end, options)).data, ["shop"]);
assert.deepEqual((await perses.series([selector], times.start, times.end, options)).data, [stream]);
const bytes = lines.join("").length;
assert.deepEqual(await perses.indexStats(selector, times.start, times.end, options), { streams: 1, chunks: 0, entries: 3, bytes });
const volume = await perses.volume({ query: selector, ...times }, options);
assert.deepEqual(volume.data.result, [{ metric: { app: "shop" }, value: [end, `${bytes}`] }]);
assert.match((await perses.queryRange({ query: `${selector} | unpack`, ...times }, options)).message, /`unpack` is not supported/);
