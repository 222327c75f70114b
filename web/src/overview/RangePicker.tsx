import "./range-picker.css";
import { useState } from "react";
import { fullTime, timeZone } from "../time/format";
import { describe, move, parseEnd, resolve, spellEnd, type Range } from "../time/range";
import { Icon, IconButton } from "../ui/Icon";
import { useShortcuts } from "../ui/shortcuts";

const PRESETS = ["5m", "15m", "1h", "3h", "6h", "24h", "3d", "7d", "14d", "30d"];

interface Props {
  range: Range;
  onChange(range: Range): void;
}

/** `chosen` is the relative range that a click has pinned as `range`. */
export function RangePicker({ range, chosen, onChange }: Props & { chosen?: Range }) {
  const zone = timeZone.use();
  const [isOpen, setOpen] = useState(false);
  const mover = (fromShare: number, toShare: number) => () => onChange(move(range, fromShare, toShare, Date.now()));
  const [earlier, later, zoomOut] = [mover(-0.5, -0.5), mover(0.5, 0.5), mover(-0.5, 0.5)];
  useShortcuts({ t: () => setOpen(true), "[": earlier, "]": later, "-": zoomOut });

  const choose = (next: Range) => {
    setOpen(false);
    onChange(next);
  };
  return (
    <div className="range-picker">
      <div className="joined">
        <IconButton icon="left" label="Earlier" shortcut="[" onClick={earlier} />
        <button aria-expanded={isOpen} title="Time range (t)" onClick={() => setOpen(!isOpen)}>
          <Icon name="clock" />
          {chosen && (
            <span className="muted wide-only" title="Held at the time of your click. Ask again (r) to move on.">
              {describe(chosen, zone)}, held:
            </span>
          )}
          {describe(range, zone)}
        </button>
        <IconButton icon="right" label="Later" shortcut="]" disabled={range.to === "now"} onClick={later} />
        <IconButton className="wide-only" icon="zoomOut" label="Zoom out" shortcut="-" onClick={zoomOut} />
      </div>
      {isOpen && (
        <>
          <div className="click-away" onClick={() => setOpen(false)} />
          <div
            className="popover"
            role="dialog"
            aria-label="Time range"
            onKeyDown={(event) => {
              event.stopPropagation();
              if (event.key === "Escape") setOpen(false);
            }}
          >
            <div className="presets">
              {PRESETS.map((ago, index) => {
                const preset = { from: `now-${ago}`, to: "now" };
                const isCurrent = preset.from === range.from && range.to === "now";
                return (
                  <button
                    key={ago}
                    className="quiet"
                    autoFocus={index === 0}
                    aria-pressed={isCurrent}
                    onClick={() => choose(preset)}
                  >
                    {describe(preset, zone)}
                  </button>
                );
              })}
            </div>
            <ExactRange range={range} onChange={choose} />
          </div>
        </>
      )}
    </div>
  );
}

function ExactRange({ range, onChange }: Props) {
  const zone = timeZone.use();
  const [texts, setTexts] = useState({ from: spellEnd(range.from, zone), to: spellEnd(range.to, zone) });
  // An end that is left alone keeps what its text does not show, such as nanoseconds.
  const read = (end: keyof Range) => {
    const parsed = parseEnd(texts[end], zone);
    return parsed && texts[end] === spellEnd(range[end], zone) && range[end].endsWith("Z") ? range[end] : parsed;
  };
  const [from, to] = [read("from"), read("to")];
  const interval = from && to && resolve({ from, to }, Date.now());
  const isBackwards = interval && interval.fromMs >= interval.toMs;
  const input = (end: keyof Range, label: string, isValid: boolean) => (
    <label>
      {label}
      <input
        value={texts[end]}
        aria-invalid={!isValid}
        onChange={(event) => setTexts({ ...texts, [end]: event.target.value })}
      />
    </label>
  );
  return (
    <form
      onSubmit={(event) => {
        event.preventDefault();
        if (from && to) onChange({ from, to });
      }}
    >
      {input("from", "From", Boolean(from))}
      {input("to", "To", Boolean(to) && !isBackwards)}
      <p className="muted">
        {isBackwards
          ? "The end must come after the start."
          : `Such as now-90m or ${fullTime(Date.now(), zone).slice(0, 16)}, in ${zone === "utc" ? "UTC" : "local time"}.`}
      </p>
      <button className="primary" disabled={!interval || Boolean(isBackwards)}>
        Apply
      </button>
    </form>
  );
}
