import "./sql.css";
import { skipToken, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { runSql } from "../api/sql";
import { ExportButton } from "../table/ExportButton";
import { ResultChart } from "../table/ResultChart";
import { ResultTable } from "../table/ResultTable";
import { useSorted } from "../table/sorting";
import { Caveats } from "../ui/Caveats";
import { Choice } from "../ui/Choice";
import { Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { amend, askAgain, Link, useRoute } from "../url/navigation";
import { snapshotOf } from "../url/pin";
import { refreshes } from "../url/route";
import { setUnsent, useUnsent } from "../url/unsent";
import { Editor } from "./Editor";

const LAST_HOUR = "time > now() - INTERVAL '1 hour'";
const EXAMPLES = {
  "Errors by service": `SELECT service, count(*) AS errors\nFROM logs\nWHERE level = 'ERROR' AND ${LAST_HOUR}\nGROUP BY 1 ORDER BY 2 DESC LIMIT 20`,
  "Levels over time": `SELECT date_bin(INTERVAL '1 minute', time) AS minute, level, count(*) AS lines\nFROM logs\nWHERE ${LAST_HOUR}\nGROUP BY 1, 2 ORDER BY 1`,
  "Slowest operations": `SELECT service, name, approx_percentile_cont(duration_ns / 1e6, 0.95) AS p95_ms, count(*) AS spans\nFROM spans\nWHERE ${LAST_HOUR}\nGROUP BY 1, 2 HAVING count(*) >= 10 ORDER BY 3 DESC LIMIT 20`,
  "Lines with a word": `SELECT time, service, trace_id, body\nFROM logs\nWHERE has_token(body, 'timeout') AND ${LAST_HOUR}\nORDER BY time DESC LIMIT 100`,
};

/** As `level >= 'WARN'` and `level = 'error'` do. In a search both go by severity. */
const comparesLevelsAsText = (sql: string) =>
  [...sql.matchAll(/\blevel"?\s*(?:(<=?(?!>)|>=?|between)|=|<>|!=|(?:not\s+)?in\s*\()\s*'(\w+)'/gi)].some(
    ([, order, name = ""]) => order || name !== name.toUpperCase(),
  );

export default function SqlView() {
  const { params } = useRoute();
  const [sql, snapshot, round] = [params.sql ?? "", snapshotOf(params), refreshes.use()];
  const draft = useUnsent().sql ?? sql;
  const setDraft = (text: string) => setUnsent("sql", text === sql ? undefined : text);

  const attempt = `${round} ${sql}`;
  const [cancelled, setCancelled] = useState<string>();
  const request = sql && cancelled !== attempt ? { sql, snapshot, allow_partial: Boolean(params.partial) } : undefined;
  const { data, error, isFetching } = useQuery({
    queryKey: ["sql", request, round],
    queryFn: request ? ({ signal }) => runSql(request, signal) : skipToken,
  });
  const { table, ...sorting } = useSorted(data);
  const run = () => askAgain({ sql: draft });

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
        {sql && draft.trim() !== sql.trim() && <span className="kind">Edited since it ran</span>}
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
        <ExportButton table={table && (() => table)} answers={[data]} />
      </div>
      <Caveats answers={[data]} />
      {data && comparesLevelsAsText(sql) && (
        <p className="aside" role="note">
          In SQL a level is a text in capitals, which compares by the alphabet. For warnings and worse, write{" "}
          <code>level IN ('WARN', 'ERROR', 'FATAL')</code>.
        </p>
      )}
      {error ? (
        <Failure error={error} />
      ) : isFetching ? (
        <Loading>Running</Loading>
      ) : !table ? (
        <Examples />
      ) : table.rows.length === 0 ? (
        <Notice title="No rows">Loosen a condition, or look further back. Levels and statuses are in capitals.</Notice>
      ) : params.as === "chart" ? (
        <ResultChart table={table} />
      ) : (
        <ResultTable table={table} {...sorting} />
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
