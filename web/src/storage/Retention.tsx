// The rules of retention. A change is made only from its preview.

import { keepPreviousData, useMutation, useQuery, useQueryClient } from "@tanstack/react-query";
import { ApiError, apiKey } from "../api/request";
import * as api from "../api/storage";
import { useDraft } from "../saved/drafts";
import { Choice } from "../ui/Choice";
import { Dialog } from "../ui/Dialog";
import { IconButton } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { bytes, plural, sum, whole } from "../ui/numbers";
import { refreshes } from "../url/route";
import { changesOf } from "./changes";
import { Refused } from "./Refused";

export function RetentionPage() {
  const { data, error } = useQuery({
    queryKey: ["retention", refreshes.use()],
    queryFn: ({ signal }) => api.retention(signal),
    placeholderData: keepPreviousData,
  });
  const key = apiKey.use();
  if (!data) return error ? <Failure error={error} /> : <Loading>Loading the rules</Loading>;
  return <Editor key={key} current={data} />;
}

/** After a request that found the rules changed, or that changed them. */
function useReadAgain() {
  const client = useQueryClient();
  return () => client.invalidateQueries({ queryKey: ["retention"] });
}

const isConflict = (error: unknown) => error instanceof ApiError && error.status === 409;

function Editor({ current }: { current: api.Retention }) {
  const { draft, setDraft, merged } = useDraft("retention", current);
  const { retention, rules } = draft ?? current;
  const setRules = (rules: api.Rule[]) => setDraft({ retention, rules });
  const readAgain = useReadAgain();
  const preview = useMutation({
    mutationFn: api.preview,
    onError: (error) => isConflict(error) && readAgain(),
    networkMode: "always",
  });
  const finish = () => {
    setDraft(undefined);
    preview.reset();
  };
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
          preview.mutate({ retention, rules, replaces: current });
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
              onChange={({ target }) => setDraft({ rules, retention: target.value })}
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
          {draft && (
            <>
              <span className="kind">Not saved yet</span>
              {!preview.data && (
                <button type="button" onClick={finish}>
                  Cancel
                </button>
              )}
            </>
          )}
        </div>
        {merged && <p role="status">The stored rules are no longer those that you began with. {merged}</p>}
        <Refused error={merged && isConflict(preview.error) ? null : preview.error} />
      </form>
      {preview.data && (
        <Confirmation change={preview.variables} losses={preview.data} onClose={preview.reset} onChanged={finish} />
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
  const readAgain = useReadAgain();
  const saving = useMutation({
    mutationFn: (change: api.Change) => api.setRetention(change).finally(readAgain),
    onSuccess: onChanged,
    networkMode: "always",
  });
  const changes = changesOf(change.replaces, change);
  const unlisted = losses.records - sum(losses.services.map((it) => it.records));
  return (
    <Dialog title="Change the retention?" isBusy={saving.isPending} onClose={onClose}>
      <div className="confirming">
        <ul className="saved-list wrapping" aria-label="Changes">
          {changes.map(([verb, rule], index) => (
            <li key={index}>
              <b>{verb}</b> <span className="mono">{rule}</span>
            </li>
          ))}
          {changes.length === 0 && <li>These are the rules in force, so there is nothing to change.</li>}
        </ul>
        {losses.unreachable_rules?.map(({ query, retention }, index) => (
          <p key={index} className="bad" role="alert">
            The rule <span className="mono">{query || "for all records"}</span> would never keep anything for{" "}
            {retention}, since earlier rules match all its records. Move it up.
          </p>
        ))}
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
            {unlisted > 0 && (
              <p>
                And {plural(losses.more_services, "more service")}, which would lose {plural(unlisted, "record")}.
              </p>
            )}
          </>
        )}
        <Refused error={saving.error} />
        {isConflict(saving.error) && <p>Cancel shows their changes with yours, to be previewed again.</p>}
        <div className="rule-row">
          <button disabled={saving.isPending} onClick={onClose}>
            Cancel
          </button>
          <button
            className={losses.records ? "destroys" : "primary"}
            disabled={saving.isPending || changes.length === 0 || isConflict(saving.error)}
            onClick={() => saving.mutate(change)}
          >
            Change it
          </button>
        </div>
      </div>
    </Dialog>
  );
}
