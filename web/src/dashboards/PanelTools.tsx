// Renames, moves, resizes or removes one panel of a draft.

import type { Panel } from "../api/saved";
import { IconButton } from "../ui/Icon";
import { WIDTH_DEFAULT } from "./Panel";

const WIDTHS = [3, 4, 6, 8, 12];

export function PanelTools({
  panels,
  index,
  onChange,
}: {
  panels: Panel[];
  index: number;
  onChange(panels: Panel[]): void;
}) {
  const panel = panels[index]!;
  const { width = WIDTH_DEFAULT } = panel;
  const others = panels.filter((_, at) => at !== index);
  const put = (at: number, changes?: Partial<Panel>) =>
    onChange([...others.slice(0, at), { ...panel, ...changes }, ...others.slice(at)]);
  return (
    <>
      <input
        className="grow"
        aria-label="Title"
        placeholder={panel.query}
        value={panel.title ?? ""}
        onChange={({ target }) => put(index, { title: target.value || undefined })}
      />
      <select aria-label="Width" value={width} onChange={({ target }) => put(index, { width: +target.value })}>
        {[...new Set([...WIDTHS, width])].map((it) => (
          <option key={it} value={it}>
            {it}/12
          </option>
        ))}
      </select>
      <IconButton
        className="quiet"
        icon="left"
        label="Move back"
        disabled={index === 0}
        onClick={() => put(index - 1)}
      />
      <IconButton
        className="quiet"
        icon="right"
        label="Move on"
        disabled={index === others.length}
        onClick={() => put(index + 1)}
      />
      <IconButton className="quiet" icon="close" label="Remove" onClick={() => onChange(others)} />
    </>
  );
}
