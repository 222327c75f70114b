import type { ReactNode } from "react";
import { apiKey } from "../api/request";
import type { Signal } from "../api/search";
import { timeZone } from "../time/format";
import { describe, resolve, type Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { Notice } from "../ui/Notice";
import { update, useRoute } from "../url/navigation";
import { setRange } from "./RangeTools";

export function NoMatches(props: { signal: Signal; query: string; range: Range; children?: ReactNode }) {
  const { signal, range, children } = props;
  const { filters } = useRoute().params;
  const query = props.query || filters;
  const [zone, nowMs] = [timeZone.use(), Date.now()];
  const wider = ["24h", "7d", "30d"]
    .map((ago) => ({ from: `now-${ago}`, to: "now" }))
    .filter((other) => range.to !== "now" || resolve(other, nowMs).fromMs < resolve(range, nowMs).fromMs);
  return (
    <Notice title={query ? `No ${signal} match in this range` : `No ${signal} in this range`}>
      {children}
      <div className="actions">
        {wider.map((other) => (
          <button key={other.from} onClick={() => setRange(other)}>
            {describe(other, zone)}
          </button>
        ))}
        {query && <button onClick={() => update({ q: undefined, filters: undefined })}>Clear the search</button>}
      </div>
    </Notice>
  );
}

export function Welcome() {
  const record = '{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"hello"}}]}]}]}';
  const ways = {
    "From an OpenTelemetry SDK or Collector": `export OTEL_EXPORTER_OTLP_ENDPOINT=${location.origin}`,
    "From files": `stratum ingest --url ${location.origin} app.log`,
    "One line, to see it work": `curl ${location.origin}/v1/logs -H 'content-type: application/json' \\\n  -d '${record}'`,
  };
  return (
    <Notice title="Nothing is stored yet">
      <p>
        Send something, and it will appear here by itself.
        {apiKey.get() && (
          <>
            {" "}
            Each of these also needs a key with the write scope, sent as <code>Authorization: Bearer KEY</code>.
          </>
        )}
      </p>
      {Object.entries(ways).map(([title, command]) => (
        <section className="way" key={title}>
          <h3>{title}</h3>
          <pre>{command}</pre>
          <CopyButton label="Copy" text={() => command} />
        </section>
      ))}
    </Notice>
  );
}
