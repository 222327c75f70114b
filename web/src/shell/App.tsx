import "./shell.css";
import { Component, lazy, Suspense, useEffect, type ReactNode } from "react";
import { Alerts } from "../alerts/Alerts";
import { useTenantRefusal } from "../api/me";
import { Dashboards } from "../dashboards/Dashboards";
import { Explore } from "../explore/Explore";
import { Services } from "../services/Services";
import { Storage } from "../storage/Storage";
import { TraceView } from "../trace/TraceView";
import { Loading, Notice } from "../ui/Notice";
import { useRoute } from "../url/navigation";
import { RefusedTenant } from "./Account";
import { KeyDialog } from "./KeyDialog";
import { TopBar, VIEW_NAMES } from "./TopBar";

// The editor is half of the web UI's code, and most visits do not need it.
const SqlView = lazy(() => import("../sql/SqlView"));

export function App() {
  const { view, traceId, params } = useRoute();
  const refusal = useTenantRefusal();
  const subject = traceId ?? params.name ?? params.q;
  useEffect(() => {
    document.title = [subject, VIEW_NAMES[view], "Stratum"].filter(Boolean).join(" · ");
  }, [view, subject]);
  return (
    <>
      <TopBar />
      <main className="pane">
        {refusal ? (
          <RefusedTenant why={refusal} />
        ) : (
          <CrashGuard key={`${view}/${traceId}`}>
            {(view === "logs" || view === "spans") && <Explore signal={view} />}
            {view === "services" && <Services />}
            {view === "dashboards" && <Dashboards />}
            {view === "alerts" && <Alerts />}
            {view === "storage" && <Storage />}
            {view === "trace" && <TraceView traceId={traceId} />}
            <Suspense fallback={<Loading>Loading the editor</Loading>}>{view === "sql" && <SqlView />}</Suspense>
          </CrashGuard>
        )}
      </main>
      <KeyDialog />
    </>
  );
}

/** Leaves the other views usable if one throws, or if an upgrade has replaced the file that it loads. */
class CrashGuard extends Component<{ children: ReactNode }, { error?: unknown }> {
  state: { error?: unknown } = {};

  static getDerivedStateFromError = (error: unknown) => ({ error });

  render() {
    if (!this.state.error) return this.props.children;
    return (
      <Notice title="This view stopped working">
        <pre>{String(this.state.error)}</pre>
        <button onClick={() => location.reload()}>Reload the page</button>
      </Notice>
    );
  }
}
