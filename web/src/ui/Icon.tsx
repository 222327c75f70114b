import type { ButtonHTMLAttributes } from "react";

const circle = (x: number, y: number, r: number) =>
  `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;

/** Strokes on a 16 by 16 grid. */
const PATHS = {
  search: `${circle(7, 7, 4.5)}M10.5 10.5L14 14`,
  zoomOut: `${circle(7, 7, 4.5)}M10.5 10.5L14 14M5 7h4`,
  clock: `${circle(8, 8, 6)}M8 4.5V8l2.5 1.5`,
  left: "M10 4L6 8l4 4",
  right: "M6 4l4 4-4 4",
  up: "M4 10l4-4 4 4",
  down: "M4 6l4 4 4-4",
  close: "M4 4l8 8M12 4l-8 8",
  plus: "M8 3.5v9M3.5 8h9",
  minus: "M3.5 8h9",
  check: "M3 8.5l3.5 3.5L13 4.5",
  copy: "M5.5 5.5h8v8h-8zM10.5 3v-.5h-8v8H3",
  link: "M6.5 9.5l3-3M7 4.5l1-1a3.2 3.2 0 0 1 4.5 4.5l-1 1M9 11.5l-1 1A3.2 3.2 0 0 1 3.5 8l1-1",
  bookmark: "M4 2.5h8v11l-4-3-4 3z",
  column: "M2.5 3h11v10h-11zM9.5 3v10",
  refresh: "M13.5 8a5.5 5.5 0 1 1-1.8-4.070L13.5 5.5M13.5 2.5v3h-3",
  play: "M5 3l8 5-8 5z",
  download: "M8 2.5v8M4.5 7L8 10.5 11.5 7M3 13.5h10",
  trace: "M2 3.5h9M4.5 8h5M7 12.5h7",
  spike: "M1.5 11.5h4L8 3l2.5 8.5h4",
  lines: "M3 4.5h10M3 8h10M3 11.5h6",
  warning: "M8 2l6.5 11.5h-13zM8 6.5v3M8 11.5v.01",
  sun: `${circle(8, 8, 2.8)}M8 1.5v1M8 13.5v1M1.5 8h1M13.5 8h1M3.4 3.4l.7.7M11.9 11.9l.7.7M3.4 12.6l.7-.7M11.9 4.1l.7-.7`,
  moon: "M13.5 9.5A6 6 0 1 1 6.5 2.5a5 5 0 0 0 7 7z",
  keyboard: "M1.5 4h13v8h-13zM5.5 9.5h5M4.5 6.7h.01M8 6.7h.01M11.5 6.7h.01",
  person: `${circle(8, 5, 2.7)}M2.5 14a5.5 4.5 0 0 1 11 0`,
  key: `${circle(5, 11, 2.7)}M7 9l6-6M11 5l2 2`,
};

export type IconName = keyof typeof PATHS;

export function Icon({ name }: { name: IconName }) {
  return (
    <svg className="icon" viewBox="0 0 16 16" aria-hidden>
      <path d={PATHS[name]} />
    </svg>
  );
}

type Props = { icon: IconName; label: string; shortcut?: string } & ButtonHTMLAttributes<HTMLButtonElement>;

export function IconButton({ icon, label, shortcut, className = "", ...rest }: Props) {
  const title = shortcut ? `${label} (${shortcut})` : label;
  return (
    <button type="button" className={`square ${className}`} aria-label={label} title={title} {...rest}>
      <Icon name={icon} />
    </button>
  );
}
