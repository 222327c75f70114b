// One dashboard. The address holds what the viewer has chosen, and the document what it opens with.

import "./dashboards.css";
import { useState } from "react";
import * as api from "../api/saved";
import { RangePicker } from "../overview/RangePicker";
import { only } from "../records/filters";
import { dashboardRoute, useChange } from "../saved/queries";
import { absolute, rangeOf, type Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { Notice } from "../ui/Notice";
import { amend, navigate, update, useRoute } from "../url/navigation";
import { refresh } from "../url/route";
import { Panel } from "./Panel";
import { PanelTools } from "./PanelTools";
import { ALL, Variable } from "./Variable";

const REFRESHES = ["off", "10s", "30s", "1m", "5m"];
const UNIT_MS: Record<string, number> = { ms: 1, s: 1e3, m: 6e4, h: 36e5, d: 864e5 };

/** Of a length such as `1m 30s`. 0 for `off`. */
const milliseconds = (length: string) =>
  [...length.matchAll(/([\d.]+)\s*(ms|[smhd])/g)].reduce((sum, [, count, unit]) => sum + +count! * UNIT_MS[unit!]!, 0);

export function Board({ item }: { item: api.Item<"dashboards"> }) {
  const { params } = useRoute();
  // It keeps the revision from which it was made.
  const [draft, setDraft] = useState<typeof item>();
  const change = useChange(() => setDraft(undefined));
  const board = (draft ?? item).document;
  const edit = (changes: Partial<api.Dashboard>) => setDraft({ ...draft!, document: { ...board, ...changes } });

  const range = rangeOf(params.from ? params : board);
  const setRange = ({ from, to }: Range) => update({ from, to });
  const every = params.refresh ?? board.refresh ?? "off";
  const variables = (board.variables ?? []).map((it) => ({
    field: it.field,
    value: params[`var.${it.field}`] ?? it.default ?? ALL,
  }));
  const filters = variables.filter((it) => it.value !== ALL).map((it) => only(it.field, it.value));
  const save = () => {
    const defaults = variables.map(({ field, value }) => ({ field, default: value === ALL ? undefined : value }));
    const document = { ...board, ...range, refresh: every === "off" ? undefined : every, variables: defaults };
    change.run(() => api.save("dashboards", { ...draft!, document }));
  };
  const remove = () =>
    confirm(`Delete ${item.name} for everyone?`) &&
    change.run(
      () => api.remove("dashboards", draft!),
      () => navigate(dashboardRoute()),
    );
  const isOutdated = draft && draft.revision !== item.revision && !change.isPending;
  return (
    <>
      <div className="bar toolbar board-tools">
        <h1 className="saved-title clip" title={board.description}>
          {item.name}
        </h1>
        {variables.map(({ field, value }) => (
          <Variable
            key={field}
            field={field}
            value={value}
            range={range}
            signal={board.panels[0]?.signal}
            onChange={(value) => update({ [`var.${field}`]: value })}
          />
        ))}
        <span className="grow" />
        <RangePicker range={range} onChange={setRange} />
        <select aria-label="Refresh" value={every} onChange={({ target }) => amend({ refresh: target.value })}>
          {[...new Set([...REFRESHES, every])].map((it) => (
            <option key={it} value={it}>
              {it === "off" ? "No refresh" : `Every ${it}`}
            </option>
          ))}
        </select>
        <IconButton icon="refresh" label="Ask again" shortcut="r" onClick={refresh} />
        <CopyButton icon="link" className="" label="Copy a link" text={() => location.href} />
        {!draft && <button onClick={() => setDraft(item)}>Edit</button>}
      </div>
      {draft && (
        <div className="bar toolbar board-tools">
          <label>
            Variables{" "}
            <input
              placeholder="service, host"
              defaultValue={variables.map((it) => it.field).join(", ")}
              onBlur={({ target }) => {
                const fields = new Set(target.value.match(/[^\s,]+/g));
                edit({
                  variables: [...fields].map((field) => board.variables?.find((it) => it.field === field) ?? { field }),
                });
              }}
            />
          </label>
          <span className={isOutdated || change.error ? "grow bad" : "grow muted"} role="status">
            {isOutdated
              ? "Someone else has saved this dashboard meanwhile. Cancel to see their version."
              : (change.error?.message ?? "It will open with the range, refresh and values that are chosen now.")}
          </span>
          <button onClick={remove}>Delete</button>
          <button onClick={() => setDraft(undefined)}>Cancel</button>
          <button className="primary" disabled={change.isPending || isOutdated} onClick={save}>
            Save
          </button>
        </div>
      )}
      <div className="scrolls">
        {board.panels.length === 0 && (
          <Notice title="This dashboard has no panels">Add one with the bookmark beside any search.</Notice>
        )}
        <div className="board">
          {board.panels.map((panel, index) => (
            <Panel
              key={index}
              panel={panel}
              added={filters}
              range={range}
              refreshMs={milliseconds(every)}
              onZoom={(it) => setRange(absolute(it))}
            >
              {draft && <PanelTools panels={board.panels} index={index} onChange={(panels) => edit({ panels })} />}
            </Panel>
          ))}
        </div>
      </div>
    </>
  );
}
