import { Fragment } from "react";
import { Dialog } from "../ui/Dialog";

const KEYS = [
  ["1 2 3 4 5 6 7 8", "Go to a view"],
  ["/", "Search or filter"],
  ["j k", "Next or previous row"],
  ["Enter", "Open the row's trace"],
  ["Esc", "Close the panel"],
  ["t", "Choose the time"],
  ["[ ] -", "Earlier, later, zoom out"],
  ["c", "Find the cause"],
  ["d", "What is different?"],
  ["p", "Patterns or rows"],
  ["l", "Live tail"],
  ["e", "Next failed span"],
  ["← →", "Fold or unfold a span"],
  ["r", "Ask again"],
  ["u", "UTC or local time"],
] as const;

const SYNTAX = [
  ["timeout", "A whole word, in any case"],
  ['"card declined"', "A phrase"],
  ["time*", "Part of a word"],
  ["/5\\d\\d/", "A regular expression"],
  ["service:checkout", "A column or an attribute"],
  ["*:timeout", "In the text or in any attribute"],
  ["user.plan:gold", "A member of a map or a list"],
  ["events.name:exception", "A span's event"],
  ["client.address:10.0.0.0/8", "A subnet"],
  ["service:(cart OR pay)", "One of these"],
  ["host:web-*", "A pattern"],
  ["user.id:*", "The field is there"],
  ["-host:web-1", "Leave out"],
  ["level>=warn", "This level or worse"],
  ["http.status_code>=500", "Compare numbers"],
  ["duration>200ms", "Slow spans"],
  ["(a OR b) c", "Either, and both"],
  ["in_trace:(duration>1s)", "Its trace has such a span"],
  ["under:(status:error)", "Such a span is above it"],
  ["| stats p99(duration) by host", "Measures of groups"],
  ['| parse "took * ms" as ms', "Or json, logfmt, /regex/"],
  ["| where ms>500 | sort -ms", "Also limit and fields"],
  ["4bf92f35…0e0e4736", "A trace id opens the trace"],
] as const;

export function HelpDialog({ onClose }: { onClose(): void }) {
  return (
    <Dialog title="Keys and search syntax" onClose={onClose}>
      <div className="help">
        <dl>
          {KEYS.map(([keys, meaning]) => (
            <Fragment key={keys}>
              <dt>
                {keys.split(" ").map((key) => (
                  <kbd key={key}>{key}</kbd>
                ))}
              </dt>
              <dd>{meaning}</dd>
            </Fragment>
          ))}
        </dl>
        <dl>
          {SYNTAX.map(([example, meaning]) => (
            <Fragment key={example}>
              <dt className="mono">{example}</dt>
              <dd>{meaning}</dd>
            </Fragment>
          ))}
        </dl>
      </div>
    </Dialog>
  );
}
