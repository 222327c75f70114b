import { useQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";
import * as api from "../api/storage";
import type { Range } from "../time/range";
import { Failure, Loading, Notice } from "../ui/Notice";
import { bytes, cssShare, percent, plural, sum, whole } from "../ui/numbers";
import { amend, changed, Link, useRoute } from "../url/navigation";
import { refreshes } from "../url/route";

const SHOWN_MAX = 200;
const DOLLARS = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });

const dollars = (amount: number) => (amount > 0 && amount < 0.005 ? "<$0.01" : DOLLARS.format(amount));

export function UsagePage({ range, service }: { range: Range; service?: string }) {
  const sought = useRoute().params.find ?? "";
  const { data: usage, error } = useQuery({
    queryKey: ["usage", range, service, refreshes.use()],
    queryFn: ({ signal }) => api.usage(range, service, signal),
  });
  if (!usage) return error ? <Failure error={error} /> : <Loading>Measuring</Loading>;
  const found = usage.services.filter((it) => it.service.toLowerCase().includes(sought.toLowerCase()));
  const unlisted = (of: keyof api.Amount) => usage[of] - sum(usage.patterns.map((it) => it[of]));
  return (
    <>
      <div className="rule-row">
        {service && <Link to={changed({ service: undefined })}>All services</Link>}
        <span className="grow saved-title" data-testid="usage">
          {service && `${service}: `}
          {plural(usage.records, "record")} · {bytes(usage.bytes)} · {dollars(usage.monthly_cost)} a month
        </span>
        {!service && (
          <input
            aria-label="Find a service"
            placeholder="Find a service"
            value={sought}
            onChange={({ target }) => amend({ find: target.value })}
          />
        )}
      </div>
      <p className="muted">
        Records are counted, and bytes are estimated. The cost is that of storage on S3, if records went on arriving at
        this rate under today’s retention. {usage.stale && <b className="bad">The newest records may be missing.</b>}
      </p>
      {usage.records === 0 ? (
        <Notice title="Nothing is stored in this range" />
      ) : service ? (
        <>
          <Amounts of="Pattern" rows={usage.patterns} total={usage.monthly_cost}>
            {(it) => (
              <span className="mono" title={it.pattern}>
                {it.signal === "spans" && <span className="muted">span </span>}
                {it.pattern}
              </span>
            )}
          </Amounts>
          {usage.patterns.length > 0 && unlisted("records") > 0 && (
            <p className="list-end">
              Rarer patterns have the other {plural(unlisted("records"), "record")}, and{" "}
              {percent(unlisted("monthly_cost") / (usage.monthly_cost || 1))} of the cost.
            </p>
          )}
        </>
      ) : (
        <Amounts of="Service" rows={found} total={usage.monthly_cost}>
          {({ service }) => <Link to={changed({ service })}>{service}</Link>}
        </Amounts>
      )}
      {usage.tenants.length > 1 && !service && (
        <Amounts of="Tenant" rows={usage.tenants} total={sum(usage.tenants.map((it) => it.monthly_cost))}>
          {(it) => it.tenant}
        </Amounts>
      )}
    </>
  );
}

interface Props<Row> {
  of: string;
  rows: Row[];
  /** The cost of which each row shows its share. */
  total: number;
  children(row: Row): ReactNode;
}

function Amounts<Row extends api.Amount>({ of, rows, total, children: name }: Props<Row>) {
  const dearest = rows.toSorted((a, b) => b.monthly_cost - a.monthly_cost).slice(0, SHOWN_MAX);
  const barOf = (row: Row) => cssShare(row.monthly_cost / (dearest[0]!.monthly_cost || 1));
  return (
    <>
      <table className="amounts" aria-label={`${of}s`}>
        <thead>
          <tr>
            <th>{of}</th>
            <td>Records</td>
            <td>Bytes</td>
            <td>Of the cost</td>
            <td>A month</td>
          </tr>
        </thead>
        <tbody>
          {dearest.map((it, index) => (
            <tr key={index}>
              <th className="clip" style={{ backgroundSize: `${barOf(it)} 22px` }}>
                {name(it)}
              </th>
              <td>{whole(it.records)}</td>
              <td>{bytes(it.bytes)}</td>
              <td>{percent(it.monthly_cost / (total || 1))}</td>
              <td>{dollars(it.monthly_cost)}</td>
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > SHOWN_MAX && (
        <p className="list-end">{whole(rows.length - SHOWN_MAX)} more cost no more than these. Type to find one.</p>
      )}
    </>
  );
}
