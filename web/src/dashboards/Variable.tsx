// Chooses one value of a field, or all. The commonest values are offered once it has the focus.

import { skipToken, useQuery } from "@tanstack/react-query";
import { useId, useState } from "react";
import { pause, TYPING_PAUSE_MS } from "../api/request";
import { ALL } from "../api/saved";
import * as api from "../api/search";
import type { Range } from "../time/range";

interface Props {
  field: string;
  value: string;
  range: Range;
  signal?: api.Signal;
  onChange(value: string): void;
}

export function Variable({ field, value, range, signal = "logs", onChange }: Props) {
  const [[typed, setTyped], id] = [useState<string>(), useId()];
  const asked = { ...api.rounded({ signal, query: "", ...range }), field, prefix: typed, limit: 20 };
  const { data } = useQuery({
    queryKey: ["variable", asked],
    queryFn:
      typed === undefined ? skipToken : ({ signal }) => pause(TYPING_PAUSE_MS).then(() => api.values(asked, signal)),
  });
  const shown = typed ?? (value === ALL ? "" : value);
  return (
    <label className="variable">
      <span className="muted">{field}</span>
      <input
        list={id}
        placeholder="all"
        value={shown}
        onFocus={() => setTyped(shown)}
        onChange={({ target }) => setTyped(target.value)}
        onKeyDown={(event) => event.key === "Enter" && event.currentTarget.blur()}
        onBlur={() => {
          setTyped(undefined);
          if ((shown || ALL) !== value) onChange(shown || ALL);
        }}
      />
      <datalist id={id}>
        {data?.values.map((it) => (
          <option key={it.value} value={it.value} />
        ))}
      </datalist>
    </label>
  );
}
