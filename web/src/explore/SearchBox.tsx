import { skipToken, useQuery } from "@tanstack/react-query";
import { useLayoutEffect, useRef, useState, type KeyboardEvent } from "react";
import { pause, TYPING_PAUSE_MS } from "../api/request";
import * as api from "../api/search";
import { draftAt, spellValue, type Draft } from "../records/query";
import { Icon } from "../ui/Icon";
import { compact } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { setUnsent, useUnsent } from "../url/unsent";
import { UNHELPFUL } from "./FieldList";

const SUGGESTIONS_MAX = 10;
const EXAMPLES = {
  logs: "Search logs:  service:card-gateway level:error timeout  or a trace id",
  spans: "Search spans:  service:card-gateway status:error duration>200ms  or a trace id",
};

/** What can be typed in a step, what it inserts, and what that does. */
const WORDS: Record<NonNullable<Draft["wants"]>, [insert: string, detail: string][]> = {
  step: [
    ["stats ", "count(), p99(duration) by host, time(1m)"],
    ["parse ", 'json, logfmt, or "GET * took * ms" as path, took'],
    ["where ", "took>500"],
    ["sort ", "-count"],
    ["limit ", "10"],
    ["fields ", "time, host, body"],
  ],
  measure: [
    ["count() ", "The number of rows"],
    ["distinct(", "The number of different values"],
    ...["sum", "avg", "min", "max", "p50", "p95", "p99"].map((name): [string, string] => [`${name}(`, "Of a number"]),
  ],
  group: [
    ["time()", "In steps that suit the range"],
    ["time(1m)", "By the minute"],
    ["bucket(duration)", "By how long a span took"],
    ["pattern", "By the message without its values"],
  ],
  name: [],
  format: [
    ["json ", "Every key becomes a field, as in order.total"],
    ["logfmt ", "Every key=value becomes a field"],
  ],
};
const RELATIONS: [string, string][] = [
  ["in_trace:(", "Its trace has a span that matches"],
  ["under:(", "A span above it matches"],
];

interface Suggestion {
  label: string;
  detail: string;
  insert: string;
}

interface Props {
  scope: api.Scope;
  fields: api.Field[];
  isBusy: boolean;
  onSubmit(text: string): void;
}

export function SearchBox({ scope, fields, isBusy, onSubmit }: Props) {
  const input = useRef<HTMLInputElement>(null);
  const text = useUnsent().q ?? scope.query;
  const isSent = text.trim() === scope.query.trim();
  const [draft, setDraft] = useState<Draft>();
  const [chosen, setChosen] = useState(-1);
  const suggestions = useSuggestions(scope, fields, draft);
  useShortcuts({ "/": () => input.current!.focus() });

  const caretToSet = useRef<number>(null);
  useLayoutEffect(() => {
    if (caretToSet.current !== null) input.current!.setSelectionRange(caretToSet.current, caretToSet.current);
    caretToSet.current = null;
  });

  const edit = (next: string, caret: number) => {
    setUnsent(scope.signal, next === scope.query ? undefined : next);
    setDraft(draftAt(next, caret));
    setChosen(-1);
  };
  const accept = ({ insert }: Suggestion) => {
    const head = text.slice(0, draft!.start) + insert;
    caretToSet.current = head.length;
    edit(head + text.slice(draft!.end).replace(insert.endsWith(" ") ? /^ / : /^/, ""), head.length);
  };
  const onKeyDown = (event: KeyboardEvent) => {
    if (event.nativeEvent.isComposing) return;
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const isStarted = Boolean(draft?.prefix || draft?.field || draft?.wants);
    const suggestion = suggestions[event.key === "Tab" && isStarted && !event.shiftKey ? Math.max(chosen, 0) : chosen];
    if (step && suggestions.length > 0) setChosen(Math.max(-1, Math.min(chosen + step, suggestions.length - 1)));
    else if (suggestion && (event.key === "Tab" || event.key === "Enter")) accept(suggestion);
    else if (event.key === "Enter") {
      onSubmit(text.trim());
      input.current!.blur();
    } else if (event.key === "Escape") input.current!.blur();
    else return setDraft(/^(Arrow(Left|Right)|Home|End)$/.test(event.key) ? undefined : draft);
    event.preventDefault();
  };

  return (
    <div className={isSent ? "search-box" : "search-box unsent"}>
      {isBusy ? <span className="spinner" /> : <Icon name="search" />}
      <input
        ref={input}
        className="mono"
        role="combobox"
        aria-label="Search"
        aria-expanded={suggestions.length > 0}
        aria-controls="suggestions"
        aria-activedescendant={chosen < 0 ? undefined : `suggestion-${chosen}`}
        placeholder={EXAMPLES[scope.signal]}
        spellCheck={false}
        autoComplete="off"
        value={text}
        onChange={({ target }) => edit(target.value, target.selectionStart!)}
        onClick={() => edit(text, input.current!.selectionStart!)}
        onBlur={() => setDraft(undefined)}
        onKeyDown={onKeyDown}
      />
      <span className="search-keys">
        {!isSent && <span className="kind">Not searched yet</span>}
        <kbd>{isSent ? "/" : "Enter"}</kbd>
      </span>
      {suggestions.length > 0 && (
        <div className="popover" id="suggestions" role="listbox" onMouseDown={(event) => event.preventDefault()}>
          {suggestions.map((suggestion, index) => (
            <div
              key={suggestion.label}
              id={`suggestion-${index}`}
              className="list-row"
              role="option"
              aria-selected={index === chosen}
              onClick={() => accept(suggestion)}
            >
              <span className="mono">{suggestion.label}</span>
              <span className="grow clip number muted">{suggestion.detail}</span>
            </div>
          ))}
          <p className="muted">
            <kbd>Tab</kbd> completes, <kbd>Enter</kbd> searches
          </p>
        </div>
      )}
    </div>
  );
}

function useSuggestions(scope: api.Scope, fields: api.Field[], draft?: Draft): Suggestion[] {
  const request = draft?.field && {
    ...scope,
    query: draft.others,
    field: draft.field,
    prefix: draft.prefix,
    limit: SUGGESTIONS_MAX,
  };
  const values = useQuery({
    queryKey: ["completions", request],
    queryFn: request
      ? async ({ signal }) => {
          await pause(TYPING_PAUSE_MS);
          return api.values(request, signal);
        }
      : skipToken,
    retry: false,
  });
  if (!draft) return [];
  const prefix = draft.prefix.toLowerCase();
  if (draft.field) {
    const sampled = fields
      .find(({ name }) => name === draft.field)
      ?.values.filter(({ value }) => value.toLowerCase().startsWith(prefix));
    return (values.data?.values ?? sampled ?? []).map(({ value, count }) => ({
      label: value,
      detail: values.data ? compact(count) : "",
      insert: `${spellValue(value)} `,
    }));
  }
  const words = (draft.wants ? WORDS[draft.wants] : prefix ? RELATIONS : [])
    .filter(([insert]) => insert.startsWith(prefix) && (scope.signal === "spans" || !insert.includes("duration")))
    .map(([insert, detail]) => ({ label: insert.trim(), detail, insert }));
  if (draft.wants && !["group", "name"].includes(draft.wants)) return words;
  const place = ({ name }: api.Field) => name.toLowerCase().indexOf(prefix);
  const names = fields
    .filter((field) => place(field) >= 0 && !(draft.wants === "group" && !prefix && UNHELPFUL.has(field.name)))
    .sort((a, b) => Math.sign(place(a)) - Math.sign(place(b)))
    .map(({ name, values }) => ({
      label: name,
      detail: values.map(({ value }) => value).join(", "),
      insert: draft.wants ? name : `${name}:`,
    }));
  return (draft.wants ? [...words, ...names] : [...names, ...words]).slice(0, SUGGESTIONS_MAX);
}
