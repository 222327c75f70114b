// Which of a service's spans stand for its requests.
//
// A request that fails after 30 quick queries is one failure, not one in 31. Rollups and summaries know a span's kind
// and not its parent, so the kind decides: a service is measured by the first of these groups of which it has any span.

import { sqlText } from "../api/sql";

export interface RequestKinds {
  kinds: string[];
  /** What to say of a service that is measured by these. */
  remark?: string;
}

export const SERVED: RequestKinds = { kinds: ["SERVER", "CONSUMER"] };
const IN_TURN: RequestKinds[] = [
  SERVED,
  { kinds: ["INTERNAL", "UNSPECIFIED"], remark: "no server spans" },
  { kinds: ["CLIENT", "PRODUCER"], remark: "only outgoing calls" },
];

export const requestKinds = (present: unknown[]) =>
  IN_TURN.find(({ kinds }) => kinds.some((kind) => present.includes(kind))) ?? SERVED;

/** A search's filter for those spans. */
export const requestFilter = ({ kinds }: RequestKinds) => `kind:(${kinds.map((it) => it.toLowerCase()).join(" OR ")})`;

/** SQL's condition for the requests of all these services. Those that serve need not be named. */
export function requestCondition(services: { service: string; requests?: RequestKinds }[]): string {
  const list = (texts: string[]) => `(${texts.map(sqlText).join(", ")})`;
  const alternatives = IN_TURN.flatMap((group) => {
    const names = services.filter(({ requests }) => requests === group).map(({ service }) => service);
    const named = group === SERVED ? "" : ` AND service IN ${list(names.toSorted())}`;
    return names.length > 0 ? `kind IN ${list(group.kinds)}${named}` : [];
  });
  return `(${alternatives.join(" OR ")})`;
}
