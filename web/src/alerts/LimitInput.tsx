import { useState } from "react";
import { parseLimit, spellLimit } from "./limits";

interface Props {
  label: string;
  value?: number;
  isDuration: boolean;
  onChange(value?: number): void;
}

/** While its text cannot be read, its form cannot be sent. */
export function LimitInput({ label, value, isDuration, onChange }: Props) {
  const [typed, setTyped] = useState<string>();
  const text = typed ?? (value == null ? "" : spellLimit(value, isDuration));
  const limit = parseLimit(text);
  const isValid = limit ? isDuration || !limit.hasUnit : !text.trim();
  const advice = isDuration ? "Type a length, such as 250ms." : "Type a plain number, in the measure's own unit.";
  return (
    <label>
      {label}
      <input
        ref={(input) => input?.setCustomValidity(isValid ? "" : advice)}
        aria-label={label}
        aria-invalid={!isValid}
        value={text}
        onChange={({ target }) => {
          setTyped(target.value);
          onChange(parseLimit(target.value)?.value);
        }}
      />
      {!isValid && <span className="bad">{advice}</span>}
      {isDuration && limit && !limit.hasUnit && <span className="muted">= {spellLimit(limit.value, true)}</span>}
    </label>
  );
}
