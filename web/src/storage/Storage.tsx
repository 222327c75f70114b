// What is stored and what it costs, how long it is kept, and how to be rid of some of it.

import "../alerts/alerts.css";
import "../saved/saved.css";
import "./storage.css";
import { useStatus } from "../api/status";
import { RangePicker } from "../overview/RangePicker";
import { Choice } from "../ui/Choice";
import { bytes } from "../ui/numbers";
import { navigate, update, useRoute } from "../url/navigation";
import { Purges } from "./Purges";
import { RetentionPage } from "./Retention";
import { Senders } from "./Senders";
import { UsagePage } from "./Usage";

export function Storage() {
  const { params } = useRoute();
  const tab = (["senders", "retention", "purges"] as const).find((known) => known === params.tab);
  const range = { from: params.from ?? "now-24h", to: params.to ?? "now" };
  const held = useStatus()?.bucket_bytes;
  return (
    <>
      <div className="bar toolbar">
        <Choice
          label="Storage"
          value={tab}
          options={[
            [undefined, "Usage"],
            ["senders", "Senders"],
            ["retention", "Retention"],
            ["purges", "Purges"],
          ]}
          onChange={(tab) => navigate({ view: "storage", params: { tab } })}
        />
        <span className="grow clip muted">{typeof held === "number" && `The bucket holds ${bytes(held)}`}</span>
        {!tab && <RangePicker range={range} onChange={update} />}
      </div>
      <div className="scrolls saved-page storage">
        {!tab && <UsagePage range={range} service={params.service} />}
        {tab === "senders" && <Senders />}
        {tab === "retention" && <RetentionPage />}
        {tab === "purges" && <Purges />}
      </div>
    </>
  );
}
