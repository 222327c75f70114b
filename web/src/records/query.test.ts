import { expect, test } from "vitest";
import { draftAt, highlighter, splitTerms, term } from "./query";

test.each([
  ['a  "b c" d:"e \\" f"', ["a", '"b c"', 'd:"e \\" f"']],
  ["(a OR b) -c:(d e)", ["(a OR b)", "-c:(d e)"]],
  ["/a (b/ x:/c d/", ["/a (b/", "x:/c d/"]],
  ["/api/users GET", ["/api/users", "GET"]],
  ['"open ended', ['"open ended']],
])("%s is split into terms", (query, terms) => expect(splitTerms(query)).toEqual(terms));

test.each([
  ["web-1.eu", "k:web-1.eu"],
  ["web-*", 'k:"web-*"'],
  ["/pay/", 'k:"/pay/"'],
  ["OR", 'k:"OR"'],
  ["", 'k:""'],
  ['a\\"b', 'k:"a\\\\\\"b"'],
])("the value %s is taken literally", (value, spelt) => expect(term("k", value)).toBe(spelt));

test("a name in capitals is only a field", () => expect(term("PID", "5")).toBe('PID:"5"'));

test.each([
  ["card", "Card declined", ["", "Card", " declined"]],
  ['"d (d" service:card', "card (declined)", ["car", "d (d", "eclined)"]],
  ["decl*", "declined", ["", "decl", "ined"]],
  ["-card NOT declined", "card declined", ["card declined"]],
])("%s is highlighted in %s", (query, text, parts) => expect(highlighter(query)(text)).toEqual(parts));

// The bar is the caret.
test.each([
  ["|", { field: undefined, prefix: "", start: 0, end: 0, others: "" }],
  ["a -ser|x b", { field: undefined, prefix: "ser", start: 3, end: 7, others: "a  b" }],
  ["a host:|", { field: "host", prefix: "", start: 7, end: 7, others: "a" }],
  ['name:"GET /|" b', { field: "name", prefix: "GET /", start: 5, end: 12, others: "b" }],
  ["a OR host:w|", { field: "host", prefix: "w", start: 10, end: 11, others: "" }],
  ["a (b host:w|", { field: "host", prefix: "w", start: 10, end: 11, others: "" }],
  ['"card dec|', undefined],
  ["duration>2|", undefined],
])("%s is being typed", (typed, draft) => expect(draftAt(typed.replace("|", ""), typed.indexOf("|"))).toEqual(draft));
