import { FilterChips } from "../records/FilterChips";
import { writeFilters } from "../records/filters";
import { update } from "../url/navigation";

/** What clicks have added to the search. */
export function Filters({ filters }: { filters: string[] }) {
  if (filters.length === 0) return null;
  return (
    <div className="bar toolbar filters" role="group" aria-label="Filters">
      <FilterChips filters={filters} onChange={(left) => update({ filters: writeFilters(left), row: undefined })} />
    </div>
  );
}
