// uPlot with a time axis, in the web UI's colours and time zone, and a tip that follows the pointer.

import { useEffect, useEffectEvent, useRef, useState, type ReactNode } from "react";
import uPlot from "uplot";
import { clock, day, timeZone, type Zone } from "../time/format";
import type { Interval } from "../time/range";
import { paint, useTheme } from "./colors";
import { compact } from "./numbers";

/** A shorter drag is taken for a click that slipped. */
const DRAG_MIN_PX = 4;

/** What was dragged over, or the point that was clicked. */
interface Selection {
  interval: Interval;
  /** The lowest and the highest value. */
  values: [number, number];
  isClick: boolean;
  event: MouseEvent;
}

interface Props {
  label: string;
  data: uPlot.AlignedData;
  /** Called again whenever the data or the theme changes, and whenever `variant` does. */
  options(): Pick<uPlot.Options, "series" | "scales" | "hooks" | "cursor" | "padding">;
  variant?: string;
  /** Of the time axis, if not the one that the reader has chosen. */
  zone?: Zone;
  /** Of the values on the vertical axis. */
  format?(value: number): string;
  /** The values that get a label there, if not evenly spaced round ones. */
  ticks?(plot: uPlot): number[];
  tip(timeMs: number, nearestIndex: number, value: number): ReactNode;
  onSelect?(selection: Selection): void;
}

export function Plot(props: Props) {
  const { label, data, options, variant, zone: fixedZone, format = compact, ticks, tip, onSelect } = props;
  const box = useRef<HTMLDivElement>(null);
  const [theme, chosenZone] = [useTheme(), timeZone.use()];
  const zone = fixedZone ?? chosenZone;
  const [pointer, setPointer] = useState<{
    x: number;
    isLeft: boolean;
    timeMs: number;
    index: number;
    value: number;
  }>();

  // New data rebuilds the plot, which would end a drag. So it waits for the button to be released.
  const [held, setHeld] = useState<uPlot.AlignedData>();
  const hold = () => {
    setHeld(data);
    addEventListener("mouseup", () => setHeld(undefined), { once: true });
  };

  const select = useEffectEvent((plot: uPlot, down: MouseEvent, up: MouseEvent) => {
    if (!onSelect) return;
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    const isClick = Math.max(Math.abs(up.clientX - down.clientX), Math.abs(up.clientY - down.clientY)) < DRAG_MIN_PX;
    const [ends, { left, top, width, height }] = [[down, isClick ? down : up], plot.over.getBoundingClientRect()];
    const valuesAt = (places: number[], size: number, scale: string) =>
      places.map((px) => plot.posToVal(Math.max(0, Math.min(px, size)), scale)).sort((a, b) => a - b) as [
        number,
        number,
      ];
    const [fromMs, toMs] = valuesAt(
      ends.map((it) => it.clientX - left),
      width,
      "x",
    );
    const values = valuesAt(
      ends.map((it) => it.clientY - top),
      height,
      "y",
    );
    onSelect({ interval: { fromMs, toMs }, values, isClick, event: up });
  });

  const create = useEffectEvent((width: number, height: number) => {
    const axis = { stroke: paint("--muted"), font: `11px ${paint("--sans")}`, ticks: { show: false } };
    const tick = (ms: number, stepMs: number) =>
      /^00:00(:00(.000)?)?$/.test(clock(ms, zone, stepMs)) ? day(ms, zone) : clock(ms, zone, stepMs);
    const follow = (plot: uPlot) => {
      const { left = -1, top = 0, idx } = plot.cursor;
      const place = { x: left + plot.over.offsetLeft, isLeft: left < plot.width / 2, value: plot.posToVal(top, "y") };
      setPointer(left < 0 ? undefined : { ...place, timeMs: plot.posToVal(left, "x"), index: idx ?? 0 });
    };
    const all: uPlot.Options = {
      width,
      height,
      ms: 1,
      padding: [8, 20, 0, 0],
      legend: { show: false },
      tzDate: (ms) => (zone === "utc" ? uPlot.tzDate(new Date(ms), "Etc/UTC") : new Date(ms)),
      axes: [
        {
          ...axis,
          size: 24,
          space: 90,
          grid: { show: false },
          values: (_, ticks, _axis, _space, stepMs) => ticks.map((ms) => tick(ms, stepMs)),
        },
        {
          ...axis,
          size: 52,
          space: 28,
          ...(ticks && { splits: ticks }),
          grid: { stroke: paint("--line"), width: 1 },
          values: (_, ticks) => ticks.map((tick) => format(tick)),
        },
      ],
      plugins: [{ hooks: { setCursor: follow } }],
      ...options(),
    };
    return new uPlot(all, data, box.current!);
  });

  useEffect(() => {
    const element = box.current!;
    const plot = create(element.clientWidth, element.clientHeight);
    const listeners = new AbortController();
    const press = (down: MouseEvent) =>
      down.button === 0 &&
      addEventListener("mouseup", (up) => select(plot, down, up), { once: true, signal: listeners.signal });
    plot.over.addEventListener("mousedown", press);
    const observer = new ResizeObserver(() =>
      plot.setSize({ width: element.clientWidth, height: element.clientHeight }),
    );
    observer.observe(element);
    return () => {
      listeners.abort();
      observer.disconnect();
      plot.destroy();
    };
  }, [held ?? data, variant, theme, zone]);

  const content = pointer && tip(pointer.timeMs, pointer.index, pointer.value);
  return (
    <div
      className="plot"
      role="img"
      aria-label={label}
      onMouseDownCapture={hold}
      onMouseLeave={() => setPointer(undefined)}
    >
      <div className="plot-canvas" ref={box} />
      {content && (
        <div className="tip" style={{ left: pointer.x, translate: pointer.isLeft ? "14px" : "calc(-100% - 14px)" }}>
          {content}
        </div>
      )}
    </div>
  );
}

export function Swatch({ color }: { color: string }) {
  return <i className="swatch" style={{ background: `var(${color})` }} />;
}
