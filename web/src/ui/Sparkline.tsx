/** A line from zero to its own peak. It passes over nulls. */
export function Sparkline({ values = [], color }: { values?: (number | null)[]; color: string }) {
  const peak = Math.max(1, ...values.map((value) => value ?? 0));
  const points = values.flatMap((value, index) =>
    value === null ? [] : [[index / Math.max(1, values.length - 1), 1 - value / peak]],
  );
  const line = points.join(" ");
  return (
    <svg
      className="sparkline"
      viewBox="0 0 1 1"
      preserveAspectRatio="none"
      style={{ color: `var(${color})` }}
      aria-hidden
    >
      {points[0] && <polygon points={`${points[0][0]},1 ${line} ${points.at(-1)![0]},1`} />}
      <polyline points={line} />
    </svg>
  );
}
