import { writeFilters } from "../records/filters";
import { Icon } from "../ui/Icon";
import { update } from "../url/navigation";

/** What clicks have added to the search. A click takes one away again. */
export function Filters({ filters }: { filters: string[] }) {
  if (filters.length === 0) return null;
  const remove = (filter: string) =>
    update({ filters: writeFilters(filters.filter((it) => it !== filter)), row: undefined });
  return (
    <div className="bar toolbar filters" role="group" aria-label="Filters">
      {filters.map((filter) => (
        <button key={filter} className="small" title={`Remove the filter ${filter}`} onClick={() => remove(filter)}>
          <span className="mono clip">{filter}</span>
          <Icon name="close" />
        </button>
      ))}
    </div>
  );
}
