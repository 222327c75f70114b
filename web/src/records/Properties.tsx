import "./records.css";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { only, opposite } from "./filters";
import type { Property } from "./row";

export interface FieldActions {
  columns: string[];
  onNarrow(filter: string): void;
  onToggleColumn(name: string): void;
}

interface Props extends Partial<FieldActions> {
  title?: string;
  properties: Property[];
}

export function Properties({ title, properties, columns, onNarrow, onToggleColumn }: Props) {
  if (properties.length === 0) return null;
  return (
    <>
      {title && <h3>{title}</h3>}
      <dl className="properties mono">
        {properties.map(({ key, name, value }) => (
          <div key={key} className={value.includes("\n") ? "multiline" : undefined}>
            <dt>{key}</dt>
            <dd>{value.replace(/^\n/, "")}</dd>
            <dd className="on-hover">
              {onNarrow && (
                <IconButton
                  className="quiet small"
                  icon="plus"
                  label={`Only this ${key}`}
                  onClick={() => onNarrow(only(name, value))}
                />
              )}
              {onNarrow && (
                <IconButton
                  className="quiet small"
                  icon="minus"
                  label={`Leave out this ${key}`}
                  onClick={() => onNarrow(opposite(only(name, value)))}
                />
              )}
              {onToggleColumn && (
                <IconButton
                  className="quiet small"
                  icon="column"
                  label={`Show ${key} as a column`}
                  aria-pressed={columns?.includes(name)}
                  onClick={() => onToggleColumn(name)}
                />
              )}
              <CopyButton label={`Copy ${key}`} text={() => value} />
            </dd>
          </div>
        ))}
      </dl>
    </>
  );
}
