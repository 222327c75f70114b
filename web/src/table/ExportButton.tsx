import { useEffect, useRef, useState } from "react";
import type { Table } from "../api/sql";
import { Icon } from "../ui/Icon";
import { plural } from "../ui/numbers";
import { csvRows, toCsv } from "./table";

/** Some rows of a result. */
export interface Piece extends Table {
  partial?: boolean;
  /** Rows are left out after these. */
  isCut?: boolean;
}

interface Props {
  /** The whole result, or its pieces as they are read. */
  table?(stop: AbortSignal): Piece | AsyncIterable<Piece>;
  isPartial?: boolean;
  title?: string;
}

/** Saves a result as a CSV file. If rows are missing from it, the page says so, and so does its name. */
export function ExportButton({ table, isPartial, title }: Props) {
  const [state, setState] = useState<{ isBusy?: boolean; text?: string }>({});
  const running = useRef<AbortController>(null);
  useEffect(() => () => running.current?.abort(), []);

  const download = async () => {
    const { signal } = (running.current = new AbortController());
    const [pieces, texts] = [table!(signal), [] as string[]];
    let [count, partial, isCut] = [0, isPartial, false];
    setState({ isBusy: true });
    try {
      for await (const piece of Symbol.asyncIterator in pieces ? pieces : [pieces]) {
        texts.push(texts.length === 0 ? toCsv(piece) : csvRows(piece));
        [count, partial, isCut] = [count + piece.rows.length, partial || piece.partial, Boolean(piece.isCut)];
        setState({ isBusy: true, text: `${plural(count, "row")} so far` });
      }
    } catch (error) {
      return setState({ text: signal.aborted ? undefined : `Nothing was saved: ${(error as Error).message}` });
    }
    save(`stratum${partial ? "-partial" : ""}${isCut ? `-first-${count}` : ""}.csv`, texts);
    setState({ text: isCut ? `Saved only the first ${plural(count, "row")}` : undefined });
  };
  return (
    <>
      {state.text && (
        <span className={state.isBusy ? "clip muted" : "clip bad"} role="status" title={state.text}>
          {state.text}
        </span>
      )}
      {state.isBusy ? (
        <button className="export" onClick={() => running.current!.abort()}>
          <span className="spinner" />
          Cancel
        </button>
      ) : (
        <button className="export" disabled={!table} title={title} onClick={download}>
          <Icon name="download" />
          CSV
        </button>
      )}
    </>
  );
}

function save(name: string, texts: string[]) {
  // Excel reads UTF-8 only after a byte order mark. Other readers may keep one as text, so ASCII goes without.
  const mark = texts.some((text) => /[^\0-\x7f]/.test(text)) ? "\ufeff" : "";
  const href = URL.createObjectURL(new Blob([mark, ...texts], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
