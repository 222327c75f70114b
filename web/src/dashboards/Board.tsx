// One dashboard. The address holds what the viewer has chosen, and the document what it opens with.

import "./dashboards.css";
import { useState } from "react";
import type * as api from "../api/saved";
import { ALL } from "../api/saved";
import { RangePicker } from "../overview/RangePicker";
import { only } from "../records/filters";
import { ignoreSecondClick, type Editing } from "../saved/drafts";
import { dashboardRoute } from "../saved/queries";
import { lengthMs } from "../time/format";
import { absolute, isRelative, rangeOf, type Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { Notice } from "../ui/Notice";
import { amend, navigate, update, useRoute } from "../url/navigation";
import { refresh } from "../url/route";
import { Panel } from "./Panel";
import { PanelTools } from "./PanelTools";
import { Variable } from "./Variable";

const REFRESHES = ["off", "10s", "30s", "1m", "5m"];

export function Board({ item, editing }: { item: api.Item<"dashboards">; editing: Editing<"dashboards"> }) {
  const { params } = useRoute();
  const { draft, setDraft, problem } = editing;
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
  // A zoom is a look at the past, and seldom what everyone should open from now on.
  const isZoomed = Boolean(params.from) && !isRelative(range);
  const [keepsZoom, setKeepsZoom] = useState(false);
  const save = () => {
    const defaults = variables.map(({ field, value }) => ({ field, default: value === ALL ? undefined : value }));
    const document = {
      ...board,
      ...(params.from && (!isZoomed || keepsZoom) && range),
      panels: board.panels.map((it) => ({ ...it, title: it.title?.trim() || undefined })),
      refresh: every === "off" ? undefined : every,
      variables: board.variables && defaults,
    };
    editing.save({ ...draft!, document }, () => setKeepsZoom(false));
  };
  const remove = () =>
    confirm(`Delete ${item.name} for everyone?`) && editing.remove(draft!, () => navigate(dashboardRoute()));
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
              key={variables.map((it) => it.field).join()}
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
          {isZoomed && (
            <label>
              <input type="checkbox" checked={keepsZoom} onChange={({ target }) => setKeepsZoom(target.checked)} />{" "}
              Always open these fixed times
            </label>
          )}
          <span className={problem ? "grow bad" : "grow muted"} role="status">
            {problem ??
              `It will open with ${isZoomed && !keepsZoom ? "its own range, and the" : "the range,"} refresh and values that are chosen now.`}
          </span>
          <button disabled={editing.isPending} onClick={remove}>
            Delete
          </button>
          <button disabled={editing.isPending} onClick={editing.cancel}>
            Cancel
          </button>
          <button className="primary" disabled={editing.isPending} onClickCapture={ignoreSecondClick} onClick={save}>
            {editing.saveLabel}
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
              refreshMs={lengthMs(every)}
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
