// Edits to the text of a search. Only the server parses it; this knows just where one term ends and the next begins.

const REGEX = /^\/(?:\\.|[^/\\])+\/(?=[\s)|]|$)/;
const STEP = /^\|\s*(parse|where|stats|sort|limit|fields)(?![^\s(")])/;
/** The server also looks for `db:5432` as text, unless the value is in quotes. */
const PORT = /^(\d{4,5}|22|25|53|80|443)$/;
const QUOTED = /^"(?:\\.|[^"\\])*"?/;
const PLAIN_NAME = /^[\p{L}_@][\p{L}\p{N}_@./-]*$/u;
const KEYWORD = /^(OR|AND|NOT)$/;

/** The server's rule, in `leaves_its_filter`: a regular expression ends within the filter that it starts in. */
function regexAt(text: string, depth: number): string | undefined {
  const found = REGEX.exec(text)?.[0];
  if (!found || /[^\\]\|\s*stats[\s(].*(\w\(|\bcount\s)/s.test(found)) return undefined;
  const beginsAsPath = !/[\\^$[(|+]|\.\*/.test(found.split(/[\s)]/)[0]!);
  let open = 0;
  const brackets = found.replace(/\\.|\[(?:\\.|[^\]\\])+\]/g, "").match(/[()]/g) ?? [];
  const closesItsFilter = brackets.some((it) => (open += it === "(" ? 1 : -1) < 0);
  return depth > 0 && beginsAsPath && closesItsFilter ? undefined : found;
}

/**
 * Cuts at the outermost characters that `isCut`. Quotes, brackets and regular expressions stay whole.
 * In a `stats` step, a slash outside brackets divides.
 */
function split(query: string, isCut: (at: number) => boolean, isInStats = false): string[] {
  const parts = [""];
  for (let at = 0, depth = 0; at < query.length;) {
    const rest = query.slice(at);
    const step = depth <= 0 ? STEP.exec(rest)?.[1] : undefined;
    if (step) isInStats = step === "stats";
    const mayBeRegex = /^$|[\s:(-]/.test(query[at - 1] ?? "") && (depth > 0 || !isInStats);
    const piece = QUOTED.exec(rest)?.[0] ?? (mayBeRegex ? regexAt(rest, depth) : undefined) ?? rest[0]!;
    depth += Number(piece === "(") - Number(piece === ")");
    if (depth <= 0 && isCut(at)) parts.push("");
    else parts[parts.length - 1] += piece;
    at += piece.length;
  }
  return parts;
}

/** The terms and keywords of a filter, or the words of a `stats` step. */
export const splitTerms = (filter: string, isStats = false) =>
  split(filter, (at) => !filter[at]!.trim(), isStats).filter(Boolean);

/** The items of a list, such as a step's measures. */
export const splitList = (list: string) =>
  split(list, (at) => list[at] === ",", true)
    .map((item) => item.trim())
    .filter(Boolean);

/** A `|` within a word is part of it, unless a step's name follows. */
const cutSteps = (query: string) =>
  split(query, (at) => STEP.test(query.slice(at)) || (/^\|(\s|$)/.test(query.slice(at)) && !query[at - 1]?.trim()));

/**
 * The filter, which may be empty, and then each step. The filter is as it was typed, since it may be a pasted line:
 * that can have bars of its own, and a quote or a bracket that is never closed.
 */
export function splitSteps(query: string): string[] {
  const parts = split(query, (at) => STEP.test(query.slice(at)));
  const isOpen = parts.length === 1 && splitTerms(`${query} \0`).at(-1) !== "\0";
  const end = isOpen ? query.search(/\|\s*(parse|where|stats|sort|limit|fields)\s/) : parts[0]!.length;
  if (end < 0) return [query.trim()];
  return [query.slice(0, end), ...cutSteps(query.slice(end)).slice(1)].map((part) => part.trim());
}

export const joinSteps = (parts: string[]) => parts.join(" | ").trim();

export const quote = (text: string) => `"${text.replace(/["\\]/g, "\\$&")}"`;

export const unquote = (text: string) =>
  text.startsWith('"') ? text.replace(/^"|"$/g, "").replace(/\\(["\\])/g, "$1") : text;

export const spellName = (name: string) => (PLAIN_NAME.test(name) ? name : quote(name));

export const spellValue = (value: string) =>
  /^\w[\w.@-]*$/.test(value) && !KEYWORD.test(value) && !PORT.test(value) ? value : quote(value);

/** `name` is already spelt as a search needs it. The server would also look for `PID:5` as text. */
export const term = (name: string, value: string) =>
  `${name}:${/\p{Ll}/u.test(name) ? spellValue(value) : quote(value)}`;

/** Splits a text so that every odd part is a word or phrase that the search asked for. */
export function highlighter(query: string): (text: string) => string[] {
  const terms = splitTerms(splitSteps(query)[0]!);
  const words = terms
    .map((it) => it.replace(/^\*:/, ""))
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
  /** Within a step other than `where`. */
  wants?: "step" | "measure" | "group" | "name" | "format";
  field?: string;
  prefix: string;
  /** The part of the text that a completion replaces. */
  start: number;
  end: number;
  /** The search without this term. */
  others: string;
}

export function draftAt(text: string, caret: number): Draft | undefined {
  const [filter, ...steps] = cutSteps(text.slice(0, caret));
  const step = steps.at(-1);
  if (step === undefined) return termDraftAt(cutSteps(text)[0]!, caret);
  const offset = caret - step.length + (/^\s*where\s/.exec(step)?.[0].length ?? NaN);
  if (offset) {
    const draft = termDraftAt(text.slice(offset), caret - offset);
    return draft && { ...draft, start: draft.start + offset, end: draft.end + offset, others: filter!.trim() };
  }
  const [, before, prefix] = /^\s*(.*?)((?:[\p{L}\p{N}_@][\p{L}\p{N}_@./-]*)?)$/su.exec(step)!;
  const wants = WANTED.find(([pattern]) => pattern.test(before!))?.[1];
  return wants && { wants, prefix: prefix!, start: caret - prefix!.length, end: caret, others: "" };
}

/** What may follow each start of a step. */
const WANTED: [RegExp, Draft["wants"]][] = [
  [/^$/, "step"],
  [/^parse\s+$/, "format"],
  [/^stats.*\sby\s+(.*,\s*)?$/, "group"],
  [/^stats\s+(.*,\s*)?$/, "measure"],
  [/^stats.*(?<!time)\($|^(sort|fields)\s+(.*,\s*)?-?$/, "name"],
];

function termDraftAt(text: string, caret: number): Draft | undefined {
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
