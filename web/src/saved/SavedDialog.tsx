// Saves the search on the screen, as itself, as a panel or as a rule, and opens the saved ones.

import "./saved.css";
import { useState } from "react";
import * as api from "../api/saved";
import { only, writeFilters } from "../records/filters";
import { timeZone } from "../time/format";
import { describe, isRelative, rangeOf, type Range } from "../time/range";
import { Dialog } from "../ui/Dialog";
import { IconButton } from "../ui/Icon";
import { Link, navigate, sendTyped, useRoute } from "../url/navigation";
import { hasChosenRange } from "../url/pin";
import type { Params } from "../url/route";
import { dashboardRoute, exploreRoute, useChange, useSaved } from "./queries";
import { ruleQuery } from "./rule";

/** The parameters of Explore's address that say how a search is shown. */
const VIEW = ["as", "grid", "columns", "wrap", "week", "sort", "only"];

/** Undefined if it is shown as any search is at first. */
function viewIn(params: Params = {}): Params | undefined {
  const chosen = VIEW.filter((name) => params[name]);
  return chosen.length > 0 ? Object.fromEntries(chosen.map((name) => [name, params[name]])) : undefined;
}

interface Props {
  search: api.Searching;
  range: Range;
}

export function SavedButton(props: Props) {
  const [isOpen, setOpen] = useState(false);
  const open = () => {
    sendTyped();
    setOpen(true);
  };
  return (
    <>
      <IconButton icon="bookmark" label="Save or open" onClick={open} />
      {isOpen && <SavedDialog {...props} onClose={() => setOpen(false)} />}
    </>
  );
}

function SavedDialog({ search, range, onClose }: Props & { onClose(): void }) {
  const [searches, dashboards, change] = [useSaved("searches"), useSaved("dashboards"), useChange()];
  const [[typedName, setName], [typedBoardName, setBoardName]] = [useState(""), useState("")];
  const [name, boardName, { params }] = [typedName.trim(), typedBoardName.trim(), useRoute()];
  const shown = { view: viewIn(params), ...(hasChosenRange(params) ? range : { from: undefined, to: undefined }) };
  const existing = searches.data?.find((it) => it.name === name);
  const saveSearch = () =>
    change.run(() =>
      api.save("searches", { ...existing, name, document: { ...existing?.document, ...search, ...shown } }),
    );
  const board = dashboards.data?.find((it) => it.name === boardName) ?? {
    name: boardName,
    document: { ...(isRelative(range) && range), variables: [{ field: "service" }], panels: [] },
  };
  const addPanel = () => {
    const panels = [...board.document.panels, { title: name || undefined, ...search }];
    change.run(
      () => api.save("dashboards", { ...board, document: { ...board.document, panels } }),
      () => navigate(dashboardRoute(boardName)),
    );
  };
  const rule = { q: ruleQuery(search.query), signal: search.signal, filters: writeFilters(search.filters) };
  const error = change.error ?? searches.error ?? dashboards.error;
  return (
    <Dialog title="Save this search" onClose={onClose}>
      <div className="saving">
        <input
          aria-label="Name"
          placeholder="Name"
          value={typedName}
          onChange={({ target }) => setName(target.value)}
        />
        <button className="primary" disabled={!name || !searches.data || change.isPending} onClick={saveSearch}>
          {existing ? "Replace" : "Save"}
        </button>
        <input
          aria-label="Dashboard"
          placeholder="A dashboard, old or new"
          list="dashboard-names"
          value={typedBoardName}
          onChange={({ target }) => setBoardName(target.value)}
        />
        <button disabled={!boardName || !dashboards.data || change.isPending} onClick={addPanel}>
          Add to dashboard
        </button>
        <datalist id="dashboard-names">
          {dashboards.data?.map((it) => (
            <option key={it.name} value={it.name} />
          ))}
        </datalist>
        {boardName && <Differences board={board.document} range={range} />}
        <p>
          <Link to={{ view: "alerts", params: rule }}>Make an alert rule of it</Link>
        </p>
        {error && (
          <p className="bad" role="alert">
            {error.message}
          </p>
        )}
        {Boolean(searches.data?.length) && (
          <ul className="saved-list" aria-label="Saved searches">
            {searches.data!.map((item) => (
              <li key={item.name}>
                <Link
                  to={exploreRoute(item.document, {
                    ...viewIn(item.document.view),
                    from: item.document.from,
                    to: item.document.to,
                  })}
                  onClickCapture={() => setTimeout(onClose)}
                >
                  {item.name}
                </Link>
                <span className="grow clip mono muted">{item.document.query}</span>
                <IconButton
                  className="quiet"
                  icon="close"
                  label={`Delete ${item.name}`}
                  onClick={() => confirm(`Delete ${item.name}?`) && change.run(() => api.remove("searches", item))}
                />
              </li>
            ))}
          </ul>
        )}
      </div>
    </Dialog>
  );
}

/** Why a panel on this dashboard would show other figures than the search does here. */
function Differences({ board, range }: { board: api.Dashboard; range: Range }) {
  const [own, zone] = [rangeOf(board), timeZone.use()];
  const filters = (board.variables ?? []).flatMap(({ field, default: value = api.ALL }) =>
    value === api.ALL ? [] : only(field, value),
  );
  const causes = [
    (own.from !== range.from || own.to !== range.to) && `has another range (${describe(own, zone)})`,
    filters.length > 0 && `shows only ${filters.join(" ")}`,
  ].filter(Boolean);
  return causes.length > 0 && <p role="note">That dashboard {causes.join(", and ")}, so the figures will differ.</p>;
}
