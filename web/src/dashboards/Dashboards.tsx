import "../saved/saved.css";
import type { Item } from "../api/saved";
import { useEditing, useFollowed } from "../saved/drafts";
import { Outdated } from "../saved/Outdated";
import { dashboardRoute } from "../saved/queries";
import { Failure, Loading, Notice } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { Link, useRoute } from "../url/navigation";
import { Board } from "./Board";

export function Dashboards() {
  const { name } = useRoute().params;
  const { data: all, error } = useFollowed("dashboards", name);
  if (!all) return error ? <Failure error={error} /> : <Loading>Loading dashboards</Loading>;
  return (
    <>
      <Outdated error={error} />
      {name ? <Named key={name} name={name} stored={all.find((it) => it.name === name)} /> : <List all={all} />}
    </>
  );
}

function List({ all }: { all: Item<"dashboards">[] }) {
  if (all.length === 0)
    return (
      <Notice title="There is no dashboard yet">
        <HowToMakeOne />
      </Notice>
    );
  return (
    <div className="scrolls saved-page">
      <h3>Dashboards</h3>
      <ul className="saved-list">
        {all.map(({ name, document }) => (
          <li key={name}>
            <Link to={dashboardRoute(name)}>{name}</Link>
            <span className="grow clip muted">{document.description}</span>
            <span className="muted">{plural(document.panels.length, "panel")}</span>
          </li>
        ))}
      </ul>
      <h3>A new dashboard</h3>
      <HowToMakeOne />
    </div>
  );
}

function Named({ name, stored }: { name: string; stored?: Item<"dashboards"> }) {
  const editing = useEditing("dashboards", name, stored);
  const item = stored ?? editing.draft;
  if (item) return <Board item={item} editing={editing} />;
  return (
    <Notice title="No dashboard has this name">
      <HowToMakeOne />
    </Notice>
  );
}

function HowToMakeOne() {
  return (
    <p>
      Make a chart in <Link to={{ view: "logs", params: { q: "| stats count() by service, time()" } }}>Logs</Link>,
      press the bookmark beside the search, and add it to a dashboard.
    </p>
  );
}
