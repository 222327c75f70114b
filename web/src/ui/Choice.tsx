interface Props<T> {
  label: string;
  value: T;
  /** Each value, and what it is called. */
  options: [T, string][];
  onChange(value: T): void;
  look?: "joined" | "tabs";
}

export function Choice<T>({ label, value, options, onChange, look = "joined" }: Props<T>) {
  return (
    <div className={look} role="group" aria-label={label}>
      {options.map(([option, name]) => (
        <button key={name} type="button" aria-pressed={option === value} onClick={() => onChange(option)}>
          {name}
        </button>
      ))}
    </div>
  );
}
