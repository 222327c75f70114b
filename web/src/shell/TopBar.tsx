import { useState } from "react";
import { apiKey } from "../api/request";
import { useStatus } from "../api/status";
import { timeZone } from "../time/format";
import { toggleTheme, useTheme } from "../ui/colors";
import { IconButton } from "../ui/Icon";
import { bytes, compact, plural } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { Link, navigate, useRoute } from "../url/navigation";
import { refresh, VIEWS, type Route, type View } from "../url/route";
import { HelpDialog } from "./HelpDialog";
import logo from "./logo.svg";

export const VIEW_NAMES: Record<View, string> = {
  logs: "Logs",
  spans: "Spans",
  services: "Services",
  trace: "Trace",
  sql: "SQL",
};

export function TopBar() {
  const route = useRoute();
  const [status, theme, zone, key] = [useStatus(), useTheme(), timeZone.use(), apiKey.use()];
  const [isHelpOpen, setHelpOpen] = useState(false);
  const toggleZone = () => timeZone.set(zone === "utc" ? "local" : "utc");
  const forgetKey = () => {
    apiKey.set("");
    location.reload();
  };
  useShortcuts({
    ...Object.fromEntries(VIEWS.map((view, index) => [index + 1, () => navigate(switchTo(view, route))])),
    "?": () => setHelpOpen(true),
    r: refresh,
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
          <Link key={view} to={switchTo(view, route)} aria-current={view === route.view ? "page" : undefined}>
            {VIEW_NAMES[view]}
          </Link>
        ))}
      </nav>
      <span className="grow clip number muted">
        {status && `${compact(status.rows)} records · ${bytes(status.bytes)} · ${plural(status.nodes.length, "node")}`}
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

/** The time range comes along, and between logs and spans the search does too. */
function switchTo(view: View, route: Route): Route {
  if (view === route.view) return route;
  const { from, to, exact, q, filters } = route.params;
  return { view, params: { ...((view === "logs" || view === "spans") && { q, filters }), from, to, exact } };
}
