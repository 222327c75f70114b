import "./sql.css";
import { skipToken, useQuery } from "@tanstack/react-query";
import { useEffect, useState } from "react";
import { runSql } from "../api/sql";
import { ExportButton } from "../table/ExportButton";
import { ResultChart } from "../table/ResultChart";
import { ResultTable } from "../table/ResultTable";
import { Choice } from "../ui/Choice";
import { Caveats, Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { amend, Link, update, useRoute } from "../url/navigation";
import { refresh, refreshes } from "../url/route";
import { Editor } from "./Editor";

const LAST_HOUR = "time > now() - INTERVAL '1 hour'";
const EXAMPLES = {
  "Errors by service": `SELECT service, count(*) AS errors\nFROM logs\nWHERE level = 'ERROR' AND ${LAST_HOUR}\nGROUP BY 1 ORDER BY 2 DESC LIMIT 20`,
  "Levels over time": `SELECT date_bin(INTERVAL '1 minute', time) AS minute, level, count(*) AS lines\nFROM logs\nWHERE ${LAST_HOUR}\nGROUP BY 1, 2 ORDER BY 1`,
  "Slowest operations": `SELECT service, name, approx_percentile_cont(duration_ns / 1e6, 0.95) AS p95_ms, count(*) AS spans\nFROM spans\nWHERE ${LAST_HOUR}\nGROUP BY 1, 2 HAVING count(*) >= 10 ORDER BY 3 DESC LIMIT 20`,
  "Lines with a word": `SELECT time, service, trace_id, body\nFROM logs\nWHERE has_token(body, 'timeout') AND ${LAST_HOUR}\nORDER BY time DESC LIMIT 100`,
};

export default function SqlView() {
  const { params } = useRoute();
  const [sql, round] = [params.sql ?? "", refreshes.use()];
  const [draft, setDraft] = useState(sql);
  useEffect(() => setDraft(sql), [sql]);

  const attempt = `${round} ${sql}`;
  const [cancelled, setCancelled] = useState<string>();
  const request = sql && cancelled !== attempt ? { sql, allow_partial: Boolean(params.partial) } : undefined;
  const { data, error, isFetching } = useQuery({
    queryKey: ["sql", request, round],
    queryFn: request ? ({ signal }) => runSql(request, signal) : skipToken,
  });
  const run = () => (draft === sql ? refresh() : update({ sql: draft }));

  return (
    <>
      <Editor text={draft} onChange={setDraft} onRun={run} />
      <div className="bar toolbar sql-tools">
        <button className="primary" disabled={!draft.trim()} onClick={run}>
          <Icon name="play" />
          Run
        </button>
        {isFetching ? (
          <button onClick={() => setCancelled(attempt)}>Cancel</button>
        ) : (
          <kbd>{navigator.userAgent.includes("Mac") ? "⌘" : "Ctrl"} Enter</kbd>
        )}
        <span className="grow" />
        <Choice
          label="Show as"
          value={params.as}
          options={[
            [undefined, "Table"],
            ["chart", "Chart"],
          ]}
          onChange={(as) => amend({ as })}
        />
        <ExportButton table={data && (() => data)} isPartial={data?.partial} />
      </div>
      <Caveats answers={[data]} />
      {error ? (
        <Failure error={error} />
      ) : isFetching ? (
        <Loading>Running</Loading>
      ) : !data ? (
        <Examples />
      ) : data.rows.length === 0 ? (
        <Notice title="No rows">Loosen a condition, or look further back. Levels and statuses are in capitals.</Notice>
      ) : params.as === "chart" ? (
        <ResultChart table={data} />
      ) : (
        <ResultTable table={data} />
      )}
      <footer className="bar status-bar">
        <span className="grow">{data && plural(data.rows.length, "row")}</span>
        <Cost answers={[data]} />
      </footer>
    </>
  );
}

function Examples() {
  return (
    <Notice title="Ask anything of logs and spans">
      <p>
        The dialect is Apache DataFusion's. <code>attributes['http.route']</code> reads an attribute. Or start from one
        of these:
      </p>
      <div className="actions">
        {Object.entries(EXAMPLES).map(([name, sql]) => (
          <Link key={name} className="button" to={{ view: "sql", params: { sql } }}>
            {name}
          </Link>
        ))}
      </div>
    </Notice>
  );
}
