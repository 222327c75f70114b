import "./records.css";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { plural } from "../ui/numbers";
import { only, onlyParsed, opposite } from "./filters";
import { isSearchable, membersOf, parseNested } from "./members";
import { spellName, unquote } from "./query";
import type { Property } from "./row";

/** Of one map or list. */
const MEMBERS_MAX = 50;

export interface FieldActions {
  columns: string[];
  onNarrow(filter: string): void;
  onToggleColumn(name: string): void;
}

interface Props extends Partial<FieldActions> {
  title?: string;
  properties: Property[];
}

export function Properties({ title, properties, ...actions }: Props) {
  if (properties.length === 0) return null;
  return (
    <>
      {title && <h3>{title}</h3>}
      <dl className="properties mono">
        {properties.map((property, index) => (
          <WithMembers key={index} property={property} {...actions} />
        ))}
      </dl>
    </>
  );
}

type LineProps = { property: Property } & Partial<FieldActions>;

/** A map or a list is followed by its members, each of which a click can filter by. */
function WithMembers({ property, ...actions }: LineProps) {
  const { key, name, value, isParsed, isMember } = property;
  const members = isParsed || isMember ? [] : membersOf(parseNested(value));
  return (
    <>
      <Line property={property} {...actions} />
      {members.slice(0, MEMBERS_MAX).map(({ path, place, value }) => (
        <Line
          key={place}
          className="member"
          property={{ key: key + place, name: spellName(unquote(name) + path), value, isMember: true }}
          {...(isSearchable(path) && actions)}
        />
      ))}
      {members.length > MEMBERS_MAX && (
        <div className="member">
          <dt>and {plural(members.length - MEMBERS_MAX, "more member")}</dt>
        </div>
      )}
    </>
  );
}

function Line({ property, className, columns, onNarrow, onToggleColumn }: LineProps & { className?: string }) {
  const { key, name, value, isParsed, isMember } = property;
  const filter = isParsed ? onlyParsed(key, value) : only(name, value);
  return (
    <div className={value.includes("\n") ? "multiline" : className}>
      <dt>{key}</dt>
      <dd>{value.replace(/^\n/, "")}</dd>
      <dd className="on-hover">
        {onNarrow && (
          <>
            <IconButton
              className="quiet small"
              icon="plus"
              label={`Only this ${key}`}
              onClick={() => onNarrow(filter)}
            />
            <IconButton
              className="quiet small"
              icon="minus"
              label={`Leave out this ${key}`}
              onClick={() => onNarrow(opposite(filter))}
            />
          </>
        )}
        {onToggleColumn && !isMember && (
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
  );
}
