// One dashboard. The address holds what the viewer has chosen, and the document what it opens with.
//
// While it is edited, a choice is a change of the draft, and the page shows the draft. So others' changes of the range,
// the refresh and the variables are merged like any others.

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
import { refresh, type Params } from "../url/route";
import { Panel } from "./Panel";
import { PanelTools } from "./PanelTools";
import { Variable } from "./Variable";

const REFRESHES = ["off", "10s", "30s", "1m", "5m"];

const isChoice = (parameter: string) => /^(from|to|refresh|var\..*)$/s.test(parameter);

/** A zoom is a look at the past, and seldom what everyone should open from now on. */
const zoomOf = (params: Params) => (params.from && !isRelative(rangeOf(params)) ? rangeOf(params) : undefined);

/** The dashboard that opens with what these parameters choose, but for a zoom. */
function withChoices(board: api.Dashboard, params: Params): api.Dashboard {
  const chosen = (value: string | undefined, otherwise: string | undefined, none: string) =>
    value === none ? undefined : (value ?? otherwise);
  return {
    ...board,
    ...(params.from && !zoomOf(params) && rangeOf(params)),
    refresh: chosen(params.refresh, board.refresh, "off"),
    variables: board.variables?.map((it) => ({ ...it, default: chosen(params[`var.${it.field}`], it.default, ALL) })),
  };
}

export function Board({ item, editing }: { item: api.Item<"dashboards">; editing: Editing<"dashboards"> }) {
  const { params } = useRoute();
  const { draft, setDraft, problem } = editing;
  const board = (draft ?? item).document;
  const edit = (changes: Partial<api.Dashboard>) => setDraft({ ...draft!, document: { ...board, ...changes } });

  const choose = (changes: Params, step = update) => {
    if (draft) edit(withChoices(board, changes));
    step(changes);
  };

  const shown = draft ? board : withChoices(board, params);
  const zoom = zoomOf(params);
  const range = zoom ?? rangeOf(shown);
  const setRange = ({ from, to }: Range) => choose({ from, to });
  const every = shown.refresh ?? "off";
  const variables = (shown.variables ?? []).map((it) => ({ field: it.field, value: it.default ?? ALL }));
  const filters = variables.filter((it) => it.value !== ALL).map((it) => only(it.field, it.value));
  const [keepsZoom, setKeepsZoom] = useState(false);
  const save = () => {
    const document = {
      ...board,
      ...(keepsZoom && zoom),
      panels: board.panels.map((it) => ({ ...it, title: it.title?.trim() || undefined })),
    };
    editing.save({ ...draft!, document }, () => {
      setKeepsZoom(false);
      // The address may still have choices that a merge has replaced.
      amend({
        ...Object.fromEntries(
          Object.keys(params)
            .filter(isChoice)
            .map((it) => [it, undefined]),
        ),
        ...zoom,
      });
    });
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
            onChange={(value) => choose({ [`var.${field}`]: value })}
          />
        ))}
        <span className="grow" />
        <RangePicker range={range} onChange={setRange} />
        <select aria-label="Refresh" value={every} onChange={({ target }) => choose({ refresh: target.value }, amend)}>
          {[...new Set([...REFRESHES, every])].map((it) => (
            <option key={it} value={it}>
              {it === "off" ? "No refresh" : `Every ${it}`}
            </option>
          ))}
        </select>
        <IconButton icon="refresh" label="Ask again" shortcut="r" onClick={refresh} />
        <CopyButton icon="link" className="" label="Copy a link" text={() => location.href} />
        {!draft && <button onClick={() => setDraft({ ...item, document: shown })}>Edit</button>}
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
          {zoom && (
            <label>
              <input type="checkbox" checked={keepsZoom} onChange={({ target }) => setKeepsZoom(target.checked)} />{" "}
              Always open these fixed times
            </label>
          )}
          <span className={problem ? "grow bad" : "grow muted"} role="status">
            {problem ??
              `It will open with ${zoom && !keepsZoom ? "its own range, and the" : "the range,"} refresh and values that are chosen now.`}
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
