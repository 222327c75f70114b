import { useState } from "react";
import { apiKey } from "../api/request";
import { useStatus } from "../api/status";
import { timeZone } from "../time/format";
import { toggleTheme, useTheme } from "../ui/colors";
import { IconButton } from "../ui/Icon";
import { bytes, compact, plural } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { askAgain, changed, Link, navigate, useRoute } from "../url/navigation";
import { VIEWS, type Route, type View } from "../url/route";
import { useUnsent } from "../url/unsent";
import { Account } from "./Account";
import { HelpDialog } from "./HelpDialog";
import logo from "./logo.svg";

export const VIEW_NAMES: Record<View, string> = {
  logs: "Logs",
  spans: "Spans",
  services: "Services",
  trace: "Trace",
  sql: "SQL",
  dashboards: "Dashboards",
  alerts: "Alerts",
  storage: "Storage",
};

export function TopBar() {
  const [route, unsent] = [useRoute(), useUnsent()];
  const [status, theme, zone, key] = [useStatus(), useTheme(), timeZone.use(), apiKey.use()];
  const [isHelpOpen, setHelpOpen] = useState(false);
  const toggleZone = () => timeZone.set(zone === "utc" ? "local" : "utc");
  const forgetKey = () => {
    apiKey.set("");
    location.reload();
  };
  useShortcuts({
    ...Object.fromEntries(VIEWS.map((view, index) => [index + 1, () => navigate(switchTo(view, route, unsent.q))])),
    "?": () => setHelpOpen(true),
    r: () => askAgain(),
    u: toggleZone,
  });
  return (
    <header className="bar top-bar">
      <Link className="brand" to={{ view: "logs", params: {} }}>
        <img src={logo} alt="" />
        Stratum
      </Link>
      <nav>
        {VIEWS.map((view) => (
          <Link key={view} to={switchTo(view, route, unsent.q)} aria-current={view === route.view ? "page" : undefined}>
            {VIEW_NAMES[view]}
          </Link>
        ))}
      </nav>
      <span className="grow clip number muted">
        {status?.rows !== undefined && `${compact(status.rows)} records · ${bytes(status.bytes ?? 0)} · `}
        {status && plural(status.nodes.length, "node")}
      </span>
      <button className="quiet" title="Switch between UTC and local time (u)" onClick={toggleZone}>
        {zone === "utc" ? "UTC" : "Local time"}
      </button>
      <IconButton
        className="quiet"
        icon={theme === "dark" ? "sun" : "moon"}
        label="Switch between light and dark"
        onClick={toggleTheme}
      />
      <Account />
      {key && <IconButton className="quiet" icon="key" label="Forget my key" onClick={forgetKey} />}
      <IconButton
        className="quiet"
        icon="keyboard"
        label="Keys and search syntax"
        shortcut="?"
        onClick={() => setHelpOpen(true)}
      />
      {isHelpOpen && <HelpDialog onClose={() => setHelpOpen(false)} />}
    </header>
  );
}

/** The time range comes along, and to logs and spans the search does too, sent or not. */
function switchTo(view: View, route: Route, unsent?: string): Route {
  if (view === "dashboards" || view === "alerts" || view === "storage") return { view, params: {} };
  if (view === route.view) return changed({});
  const { from, to, snapshot, until, range, q, filters } = route.params;
  const search = view === "logs" || view === "spans" ? { q: unsent?.trim() ?? q, filters } : {};
  // SQL has no use for them, and its own `snapshot` is of its statement.
  return {
    view,
    params: { ...search, from, to, range, ...(![view, route.view].includes("sql") && { snapshot, until }) },
  };
}
