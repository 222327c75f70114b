import type { Alert } from "../api/saved";
import { fullTime, period, timeZone } from "../time/format";
import { whole } from "../ui/numbers";
import { Link } from "../url/navigation";
import { parseRoute, type Route } from "../url/route";

const SHOWN_MAX = 100;

/** An alert's figure links to its rows in the window that gave it, and its time to those with which it began. */
export function AlertList({ label, alerts }: { label: string; alerts: Alert[] }) {
  const zone = timeZone.use();
  return (
    <ul className="saved-list" aria-label={label}>
      {alerts.slice(0, SHOWN_MAX).map(({ labels, summary, measured, link, began, ended }, index) => (
        <li key={index}>
          <span className="rule-state" data-state={ended ? "ok" : "firing"}>
            {ended ? "ended" : "firing"}
          </span>
          <b className="clip">
            {Object.entries(labels)
              .map((it) => it.join("="))
              .join(" ")}
          </b>
          <span className="grow">{measured ? <Link to={over(link, measured)}>{summary}</Link> : summary}</span>
          <Link to={parseRoute(link)}>
            {ended
              ? period(Date.parse(began), Date.parse(ended), zone)
              : `since ${fullTime(Date.parse(began), zone).replace(/\.\d+$/, "")}`}
          </Link>
        </li>
      ))}
      {alerts.length > SHOWN_MAX && <li className="muted">{whole(alerts.length - SHOWN_MAX)} more</li>}
    </ul>
  );
}

function over(link: string, [from, to]: [string, string]): Route {
  const { view, params } = parseRoute(link);
  return { view, params: { ...params, from, to } };
}
