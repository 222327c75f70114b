import { useEffect, useRef } from "react";
import type { Row } from "../api/search";
import { clock, timeZone } from "../time/format";
import { Link } from "../url/navigation";
import { rowRoute, severityOf } from "./row";
import { Severity } from "./Severity";

const TEXT_SHOWN_MAX = 1_000;

/** A short run of rows, wrapped to fit a side panel. Each time is a link to that row in Explore. */
export function Lines({
  rows,
  current = -1,
  showsService = false,
  remarkOn,
}: {
  rows: Row[];
  current?: number;
  showsService?: boolean;
  /** A row with a remark is set apart from the others. */
  remarkOn?(row: Row): string;
}) {
  const zone = timeZone.use();
  const currentLine = useRef<HTMLLIElement>(null);
  useEffect(() => void currentLine.current?.scrollIntoView({ block: "center" }), [rows, current]);
  return (
    <ol className="lines mono">
      {rows.map((row, index) => {
        const [text, remark] = [row.body ?? row.name ?? "", remarkOn?.(row)];
        return (
          <li
            key={index}
            ref={index === current ? currentLine : undefined}
            aria-current={index === current}
            data-severity={severityOf(row)}
          >
            <Link className="muted" title="Open in Explore" to={rowRoute(row)}>
              {clock(Date.parse(row.time), zone)}
            </Link>
            <Severity of={severityOf(row)} />
            <span className={text.includes("\n") ? "multiline" : "grow"}>
              {showsService && <span className="muted">{row.service} </span>}
              {row.event_name && <span className="event-name">{row.event_name}</span>}
              {text.length > TEXT_SHOWN_MAX ? `${text.slice(0, TEXT_SHOWN_MAX)}…` : text}
            </span>
            {remark && (
              <small className="clip" title={remark}>
                {remark}
              </small>
            )}
          </li>
        );
      })}
    </ol>
  );
}
