import { useEffect, useRef, useState } from "react";
import type { Table } from "../api/sql";
import type { Flaws } from "../ui/Caveats";
import { Icon } from "../ui/Icon";
import { plural } from "../ui/numbers";
import { useRoute } from "../url/navigation";
import { href, refreshes } from "../url/route";
import { csvRows, toCsv } from "./table";

/** Some rows of a result. */
export interface Piece extends Table, Flaws {
  /** Rows are left out after these. */
  isCut?: boolean;
}

interface Props {
  /** The whole result, or its pieces as they are read. */
  table?(stop: AbortSignal): Piece | AsyncIterable<Piece>;
  /** Those that the table is made of. */
  answers?: (Flaws | undefined)[];
  title?: string;
}

/** Saves a result as a CSV file. If rows are missing from it, the page says so, and so does its name. */
export function ExportButton({ table, answers = [], title }: Props) {
  const [state, setState] = useState<{ isBusy?: boolean; text?: string }>({});
  const running = useRef<AbortController>(null);
  useEffect(() => () => running.current?.abort(), []);
  // What it says of a file is no longer true of the next result.
  useEffect(() => setState((it) => (it.isBusy ? it : {})), [href(useRoute()), refreshes.use()]);

  const download = async () => {
    const { signal } = (running.current = new AbortController());
    const [pieces, texts] = [table!(signal), [] as string[]];
    const flaws = [...answers];
    let [count, isCut] = [0, false];
    setState({ isBusy: true });
    try {
      for await (const piece of Symbol.asyncIterator in pieces ? pieces : [pieces]) {
        texts.push(texts.length === 0 ? toCsv(piece) : csvRows(piece));
        flaws.push({ partial: piece.partial, stale: piece.stale, isRenewed: piece.isRenewed });
        [count, isCut] = [count + piece.rows.length, Boolean(piece.isCut)];
        setState({ isBusy: true, text: `${plural(count, "row")} so far` });
      }
    } catch (error) {
      return setState({ text: signal.aborted ? undefined : `Nothing was saved: ${(error as Error).message}` });
    }
    const has = (flaw: keyof Flaws) => flaws.some((it) => it?.[flaw]);
    const name = ["stratum", has("partial") && "partial", has("stale") && "stale", isCut && `first-${count}`];
    save(`${name.filter(Boolean).join("-")}.csv`, texts);
    const saved = `Saved ${isCut ? "only the first " : ""}${plural(count, "row")}`;
    if (has("isRenewed")) setState({ text: `${saved}, with any late ones: the snapshot had expired` });
    else setState({ text: isCut ? saved : undefined });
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
