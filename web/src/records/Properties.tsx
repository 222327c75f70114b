import "./records.css";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { only, onlyParsed, opposite } from "./filters";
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

const filterOf = ({ key, name, value, isParsed }: Property) => (isParsed ? onlyParsed(key, value) : only(name, value));

export function Properties({ title, properties, columns, onNarrow, onToggleColumn }: Props) {
  if (properties.length === 0) return null;
  return (
    <>
      {title && <h3>{title}</h3>}
      <dl className="properties mono">
        {properties.map(({ key, name, value, isParsed }) => (
          <div key={key} className={value.includes("\n") ? "multiline" : undefined}>
            <dt>{key}</dt>
            <dd>{value.replace(/^\n/, "")}</dd>
            <dd className="on-hover">
              {onNarrow && (
                <IconButton
                  className="quiet small"
                  icon="plus"
                  label={`Only this ${key}`}
                  onClick={() => onNarrow(filterOf({ key, name, value, isParsed }))}
                />
              )}
              {onNarrow && (
                <IconButton
                  className="quiet small"
                  icon="minus"
                  label={`Leave out this ${key}`}
                  onClick={() => onNarrow(opposite(filterOf({ key, name, value, isParsed })))}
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
