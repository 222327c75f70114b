// Which services call which. Of thousands, it draws the calls that fail most and then the busiest.

import type { Scope } from "../api/search";
import { duration } from "../time/format";
import { Caveats } from "../ui/Caveats";
import { Failure, Loading, Notice } from "../ui/Notice";
import { percent, plural, rate, whole } from "../ui/numbers";
import { changed, Link } from "../url/navigation";
import { ERROR_SHARE_BAD } from "./health";
import { columnsOf, mostTelling } from "./layout";
import { useCalls } from "./queries";

const CALLS_MAX = 30;
const [BOX_WIDTH, BOX_HEIGHT, COLUMN_PX, ROW_PX] = [164, 26, 236, 36];

/** Only the calls from or to a service whose name has `filter` in it are drawn. */
export function ServiceMap({ scope, lengthMs, filter }: { scope: Scope; lengthMs: number; filter: string }) {
  const { data, error } = useCalls(scope);
  if (error) return <Failure error={error} />;
  if (!data) return <Loading>Following the calls</Loading>;
  const matching = data.calls.filter(({ parent, child }) =>
    `${parent}\n${child}`.toLowerCase().includes(filter.toLowerCase()),
  );
  if (matching.length === 0)
    return (
      <>
        <Caveats answers={[data]} />
        <Notice title="No span here has a parent in another service" />
      </>
    );
  const calls = mostTelling(matching, CALLS_MAX);
  const columns = columnsOf(calls);
  const places = new Map(
    columns.flatMap((column, x) => column.map((it, y) => [it, { x: x * COLUMN_PX, y: y * ROW_PX }])),
  );
  const size = { width: columns.length * COLUMN_PX, height: Math.max(...columns.map((it) => it.length)) * ROW_PX };
  const peak = Math.max(...calls.map(({ callCount }) => callCount));
  const failing = calls.filter(
    ({ errorCount, callCount }) => errorCount > 1 && errorCount / callCount > ERROR_SHARE_BAD,
  );
  return (
    <div className="scrolls">
      <Caveats answers={[data]} />
      <p className="aside">
        {calls.length < matching.length &&
          `The ${calls.length} worst or busiest of ${plural(matching.length, "link")}. `}
        <Estimate share={data.share} />
      </p>
      <div className="service-map" style={size} role="group" aria-label="Service map">
        <svg {...size} aria-hidden>
          {calls.map((call) => {
            const { parent, child, callCount, errorCount, meanDurationNanos } = call;
            const [from, to] = [places.get(parent)!, places.get(child)!];
            const [x, y, endY] = [from.x + BOX_WIDTH, from.y + BOX_HEIGHT / 2, to.y + BOX_HEIGHT / 2];
            return (
              <path
                key={`${parent}\n${child}`}
                d={`M${x} ${y}C${x + 40} ${y} ${to.x - 40} ${endY} ${to.x} ${endY}`}
                data-bad={failing.includes(call) || undefined}
                // A call back against the flow crosses the others, so it is faint unless it fails.
                strokeOpacity={to.x <= from.x && !failing.includes(call) ? 0.3 : undefined}
                strokeWidth={1 + 3 * Math.sqrt(callCount / peak)}
              >
                <title>
                  {`${parent} → ${child}: ${rate(callCount, lengthMs)}, ${percent(errorCount / callCount)} errors, ${duration(meanDurationNanos)} on average`}
                </title>
              </path>
            );
          })}
        </svg>
        {[...places].map(([service, { x, y }]) => (
          <Link
            key={service}
            className="clip"
            title={service}
            data-bad={failing.some(({ child }) => child === service) || undefined}
            style={{ left: x, top: y, width: BOX_WIDTH, height: BOX_HEIGHT }}
            to={changed({ service })}
          >
            {service}
          </Link>
        ))}
      </div>
    </div>
  );
}

export function Estimate({ share }: { share?: number }) {
  return share && <b>An estimate, from one trace in {whole(Math.round(1 / share))}. Rare calls may be missing.</b>;
}
