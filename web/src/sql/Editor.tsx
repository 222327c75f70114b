import { acceptCompletion, autocompletion, closeBrackets, completionKeymap } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import { PostgreSQL, sql, SQLDialect } from "@codemirror/lang-sql";
import { bracketMatching, HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { EditorView, keymap, lineNumbers, placeholder } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { useEffect, useEffectEvent, useRef } from "react";
import { useShortcuts } from "../ui/shortcuts";

const SHARED = ["time", "service", "host", "trace_id", "span_id", "attributes", "resource", "scope_name"];
const SCHEMA = {
  logs: [...SHARED, "level", "body", "severity_text", "event_name", "observed_time"],
  spans: [...SHARED, "name", "kind", "status", "status_message", "duration_ns", "parent_span_id", "events", "links"],
};
const FUNCTIONS = "has_token date_bin approx_percentile_cont regexp_like try_cast count sum avg min max now coalesce";
// PostgreSQL's own list would colour half of the columns as keywords.
const KEYWORDS =
  "select from where group by order limit offset having as and or not in is null like ilike between case when then else end " +
  "join left right full inner cross on using with union all distinct asc desc interval over partition filter cast exists explain";

const DIALECT = SQLDialect.define({
  ...PostgreSQL.spec,
  keywords: KEYWORDS,
  builtin: FUNCTIONS,
  types: "bigint double text timestamp",
});
const COLUMNS = [...new Set(Object.values(SCHEMA).flat())].map((label) => ({ label, type: "property" }));

const COLORS = HighlightStyle.define([
  { tag: tags.keyword, color: "var(--accent)" },
  { tag: tags.string, color: "var(--series-1)" },
  { tag: [tags.number, tags.standard(tags.name)], color: "var(--series-2)" },
  { tag: tags.comment, color: "var(--muted)" },
]);

const LOOK = EditorView.theme({
  "&": { height: "100%", fontSize: "13px" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { fontFamily: "var(--mono)", lineHeight: "1.6" },
  ".cm-content": { padding: "10px 0", caretColor: "var(--text)" },
  ".cm-gutters": { padding: "0 6px 0 10px", border: "none", background: "none", color: "var(--muted)" },
  ".cm-tooltip": { border: "1px solid var(--edge)", borderRadius: "6px", background: "var(--raised)" },
  ".cm-tooltip-autocomplete ul li[aria-selected]": { background: "var(--chosen)", color: "var(--text)" },
});

interface Props {
  text: string;
  onChange(text: string): void;
  onRun(): void;
}

export function Editor({ text, onChange, onRun }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const view = useRef<EditorView>(null);
  const [changed, run] = [useEffectEvent(onChange), useEffectEvent(onRun)];
  useShortcuts({ "/": () => view.current?.focus() });

  useEffect(() => {
    // In a shadow root CodeMirror needs no <style> element, which the web UI's policy would refuse.
    const root = host.current!.shadowRoot ?? host.current!.attachShadow({ mode: "open" });
    const keys = [
      { key: "Mod-Enter", run: () => (run(), true) },
      { key: "Tab", run: acceptCompletion },
      // Enter always begins a line. People end one with a word that is complete as it is.
      ...completionKeymap.filter(({ key }) => key !== "Enter"),
      { key: "Escape", run: (editor: EditorView) => (editor.contentDOM.blur(), true) },
    ];
    const extensions = [
      keymap.of([...keys, ...defaultKeymap, ...historyKeymap]),
      [
        history(),
        lineNumbers(),
        bracketMatching(),
        closeBrackets(),
        autocompletion({ icons: false, defaultKeymap: false }),
      ],
      [
        sql({ dialect: DIALECT, schema: SCHEMA, upperCaseKeywords: true }),
        DIALECT.language.data.of({ autocomplete: COLUMNS }),
      ],
      [
        syntaxHighlighting(COLORS),
        LOOK,
        placeholder("SELECT * FROM logs ORDER BY time DESC LIMIT 100"),
        EditorView.lineWrapping,
      ],
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of((update) => update.docChanged && changed(update.state.doc.toString())),
    ];
    const editor = (view.current = new EditorView({ parent: root, root, extensions }));
    return () => editor.destroy();
  }, []);

  useEffect(() => {
    const { doc } = view.current!.state;
    if (doc.toString() !== text) view.current!.dispatch({ changes: { from: 0, to: doc.length, insert: text } });
  }, [text]);

  return <div className="editor" ref={host} />;
}
