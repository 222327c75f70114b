// The rules of retention. A change is made only from its preview.

import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { ApiError } from "../api/request";
import * as api from "../api/storage";
import { Choice } from "../ui/Choice";
import { Dialog } from "../ui/Dialog";
import { IconButton } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { bytes, plural, whole } from "../ui/numbers";
import { refresh, refreshes } from "../url/route";
import { Refused } from "./Refused";

export function RetentionPage() {
  const { data, error } = useQuery({
    queryKey: ["retention", refreshes.use()],
    queryFn: ({ signal }) => api.retention(signal),
  });
  if (!data) return error ? <Failure error={error} /> : <Loading>Loading the rules</Loading>;
  return <Editor current={data} />;
}

function Editor({ current }: { current: api.Retention }) {
  const [retention, setRetention] = useState(current.retention);
  const [rules, setRules] = useState(current.rules);
  // What the form was filled from. `current` may since have been fetched again.
  const [replaces, setReplaces] = useState(current);
  const preview = useMutation({ mutationFn: api.preview, networkMode: "always" });
  const reload = useMutation({
    mutationFn: () => api.retention(new AbortController().signal),
    networkMode: "always",
    onSuccess(stored) {
      setRetention(stored.retention);
      setRules(stored.rules);
      setReplaces(stored);
      refresh();
    },
    onSettled: () => preview.reset(),
  });
  const edit = (index: number, change: Partial<api.Rule>) =>
    setRules(rules.with(index, { ...rules[index]!, ...change }));
  const raise = (index: number) => setRules(rules.toSpliced(index - 1, 2, rules[index]!, rules[index - 1]!));
  return (
    <>
      <p className="muted">
        The first rule that matches a record decides how long it is kept. A rule names services and levels, as in{" "}
        <span className="mono">service:audit-*</span> or <span className="mono">level:debug</span>.
      </p>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          preview.mutate({ retention, rules, replaces });
        }}
      >
        <ul className="saved-list retention-rules" aria-label="Rules">
          {rules.map((rule, index) => (
            <li key={index}>
              <input
                className="grow mono"
                aria-label="Search"
                placeholder="All services and levels"
                value={rule.query}
                onChange={({ target }) => edit(index, { query: target.value })}
              />
              <Choice<api.Rule["signal"]>
                label="Signal"
                value={rule.signal}
                options={[
                  [undefined, "Both"],
                  ["logs", "Logs"],
                  ["spans", "Spans"],
                ]}
                onChange={(signal) => edit(index, { signal })}
              />
              <input
                aria-label="Tenant"
                placeholder="All tenants"
                value={rule.tenant ?? ""}
                onChange={({ target }) => edit(index, { tenant: target.value || undefined })}
              />
              <input
                aria-label="Kept for"
                required
                value={rule.retention}
                onChange={({ target }) => edit(index, { retention: target.value })}
              />
              <span className="rule-tools">
                {index > 0 && <IconButton className="quiet" icon="up" label="Move up" onClick={() => raise(index)} />}
                <IconButton
                  className="quiet"
                  icon="close"
                  label="Remove the rule"
                  onClick={() => setRules(rules.toSpliced(index, 1))}
                />
              </span>
            </li>
          ))}
          <li>
            <span className="grow">{rules.length ? "All other records" : "All records"}</span>
            <input
              aria-label="Others are kept for"
              required
              value={retention}
              onChange={({ target }) => setRetention(target.value)}
            />
            <span className="rule-tools" />
          </li>
        </ul>
        <div className="rule-row">
          <button type="button" onClick={() => setRules([...rules, { query: "level:debug", retention: "3d" }])}>
            Add a rule
          </button>
          <button className="primary" disabled={preview.isPending}>
            Preview the change
          </button>
        </div>
        <Refused error={preview.error ?? reload.error} />
        {preview.error instanceof ApiError && preview.error.status === 409 && (
          <button type="button" onClick={() => reload.mutate()}>
            Load the current rules
          </button>
        )}
      </form>
      {preview.data && (
        <Confirmation
          change={preview.variables}
          losses={preview.data}
          onClose={preview.reset}
          onChanged={() => reload.mutate()}
        />
      )}
    </>
  );
}

interface Props {
  change: api.Change;
  losses: api.Preview;
  onClose(): void;
  onChanged(): void;
}

function Confirmation({ change, losses, onClose, onChanged }: Props) {
  const saving = useMutation({ mutationFn: api.setRetention, onSuccess: onChanged, networkMode: "always" });
  return (
    <Dialog title="Change the retention?" onClose={onClose}>
      <div className="confirming">
        {losses.records === 0 ? (
          <p>No record that is stored now would be removed at once.</p>
        ) : (
          <>
            <p>
              <b>{plural(losses.records, "record")}</b>, of about {bytes(losses.bytes)}, would be hidden at once. They
              come back if the change is undone within {losses.grace.replace(/\d+/g, "$& ")}. After that they are
              deleted.
            </p>
            <ul className="saved-list" aria-label="Losses">
              {losses.services.map(({ tenant, service, records }, index) => (
                <li key={index}>
                  <span className="muted">{tenant}</span>
                  <span className="grow clip">{service}</span>
                  {whole(records)}
                </li>
              ))}
            </ul>
          </>
        )}
        {losses.removed_rules?.map(({ tenant, signal, query, retention }, index) => (
          <p key={index}>
            This rule would no longer apply:{" "}
            <span className="mono">
              {[tenant, signal, query].filter(Boolean).join("/")} = {retention}
            </span>
          </p>
        ))}
        <Refused error={saving.error} />
        <div className="rule-row">
          <button onClick={onClose}>Cancel</button>
          <button
            className={losses.records ? "destroys" : "primary"}
            disabled={saving.isPending}
            onClick={() => saving.mutate(change)}
          >
            Change it
          </button>
        </div>
      </div>
    </Dialog>
  );
}
