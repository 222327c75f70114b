/** A line from zero to its own peak. It breaks at a null. */
export function Sparkline({ values = [], color }: { values?: (number | null)[]; color: string }) {
  const peak = Math.max(1, ...values.map((value) => value ?? 0));
  const runs: [x: number, y: number][][] = [];
  for (const [index, value] of values.entries()) {
    if (value === null) continue;
    if (values[index - 1] == null) runs.push([]);
    runs.at(-1)!.push([index / Math.max(1, values.length - 1), 1 - value / peak]);
  }
  return (
    <svg
      className="sparkline"
      viewBox="0 0 1 1"
      preserveAspectRatio="none"
      style={{ color: `var(${color})` }}
      aria-hidden
    >
      {runs.map((points, index) => (
        <g key={index}>
          <polygon points={`${points[0]![0]},1 ${points.join(" ")} ${points.at(-1)![0]},1`} />
          {/* The first point is there twice, so that one alone is drawn as a dot. */}
          <polyline
            points={[points[0], ...points].join(" ")}
            strokeLinecap="round"
            style={points.length === 1 ? { strokeWidth: 3 } : undefined}
          />
        </g>
      ))}
    </svg>
  );
}
