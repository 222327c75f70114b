import { expect, test } from "vitest";
import { toCsv } from "./table";

test("CSV quotes what it must, tells NULL from empty, and disarms formulas", () => {
  const rows = [
    ['a,"b"\n', -1],
    ["", null],
    ["=1+1", 2],
  ];
  expect(toCsv({ columns: ["s", "n"], types: ["text", "integer"], rows })).toBe(
    's,n\r\n"a,""b""\n",-1\r\n"",\r\n\'=1+1,2\r\n',
  );
});

test("CSV disarms a formula after a semicolon", () => {
  expect(toCsv({ columns: ["s"], types: ["text"], rows: [["a;=1+1;b"]] })).toBe("s\r\na;'=1+1;b\r\n");
});
