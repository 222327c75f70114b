// Edits to the text of a search. Only the server parses it; this knows just where one term ends and the next begins.

const REGEX = /^\/(?:\\.|[^/\\])+\/(?=[\s)]|$)/;
const QUOTED = /^"(?:\\.|[^"\\])*"?/;
const PLAIN_NAME = /^[\p{L}_@][\p{L}\p{N}_@./-]*$/u;
const KEYWORD = /^(OR|AND|NOT)$/;

/** The outermost terms and keywords. Quotes, brackets and regular expressions stay whole. */
export function splitTerms(query: string): string[] {
  const terms = [""];
  for (let at = 0, depth = 0; at < query.length;) {
    const rest = query.slice(at);
    const mayBeRegex = /^$|[\s:(-]/.test(query[at - 1] ?? "");
    const piece = (QUOTED.exec(rest) ?? (mayBeRegex ? REGEX.exec(rest) : null))?.[0] ?? rest[0]!;
    depth += Number(piece === "(") - Number(piece === ")");
    if (depth <= 0 && !piece.trim()) terms.push("");
    else terms[terms.length - 1] += piece;
    at += piece.length;
  }
  return terms.filter(Boolean);
}

const quote = (text: string) => `"${text.replace(/["\\]/g, "\\$&")}"`;

export const unquote = (text: string) =>
  text.startsWith('"') ? text.replace(/^"|"$/g, "").replace(/\\(["\\])/g, "$1") : text;

export const spellName = (name: string) => (PLAIN_NAME.test(name) ? name : quote(name));

export const spellValue = (value: string) =>
  /^\w[\w.@-]*$/.test(value) && !KEYWORD.test(value) ? value : quote(value);

/** `name` is already spelt as a search needs it. */
export const term = (name: string, value: string) => `${name}:${spellValue(value)}`;

/** A search for what `query` finds and `added` does too. A term that says the opposite gives way. */
export function withTerm(query: string, added: string): string {
  const terms = splitTerms(query);
  if (terms.includes("OR")) return `(${query.trim()}) ${added}`;
  if (terms.some((it) => KEYWORD.test(it))) return `${query.trim()} ${added}`;
  const opposite = added.startsWith("-") ? added.slice(1) : `-${added}`;
  return [...terms.filter((it) => it !== added && it !== opposite), added].join(" ");
}

/** Splits a text so that every odd part is a word or phrase that the search asked for. */
export function highlighter(query: string): (text: string) => string[] {
  const terms = splitTerms(query);
  const words = terms
    .filter((it, index) => terms[index - 1] !== "NOT" && !KEYWORD.test(it))
    .filter((it) => /^"(?:\\.|[^"\\])+"$/.test(it) || /^[^-/("][^:<>="]*$/.test(it))
    .flatMap((it) => (it.startsWith('"') ? unquote(it) : it.split("*")))
    .filter(Boolean)
    .map((word) => word.replace(/[.*+?^${}()|[\]\\]/g, "\\$&"));
  const pattern = new RegExp(`(${words.join("|")})`, "iu");
  return (text) => (words.length > 0 ? text.split(pattern) : [text]);
}

/** What is being typed at the caret: the value of `field` if there is one, else perhaps a field's name. */
export interface Draft {
  field?: string;
  prefix: string;
  /** The part of the text that a completion replaces. */
  start: number;
  end: number;
  /** The search without this term. */
  others: string;
}

export function draftAt(text: string, caret: number): Draft | undefined {
  const before = text.slice(0, caret);
  const last = splitTerms(`${before}\0`).at(-1)!.slice(0, -1);
  const match =
    /(?:^|[\s(])-?(?:([\p{L}_@][\p{L}\p{N}_@./-]*|"(?:\\.|[^"\\])*"):("(?:\\.|[^"\\])*|[^\s()"<>=*]*)|([\p{L}\p{N}_@./-]*))$/u.exec(
      last,
    );
  if (!match || (last.startsWith('"') && !match[1])) return undefined;
  const [, field, value, name] = match;
  const typed = value ?? name!;
  const end = caret + (typed.startsWith('"') ? /^[^"]*"|^/ : /^[^\s()"]*/).exec(text.slice(caret))![0].length;
  const others = `${before.slice(0, caret - last.length)}${text.slice(end)}`.trim();
  // Within an OR or brackets the other terms do not narrow this one.
  const isNarrowing = !last.includes("(") && !splitTerms(others).some((it) => KEYWORD.test(it));
  return { field, prefix: unquote(typed), start: caret - typed.length, end, others: isNarrowing ? others : "" };
}
