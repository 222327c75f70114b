import { Icon } from "../ui/Icon";

/** A button for each filter, which takes it away. */
export const FilterChips = ({ filters, onChange }: { filters: string[]; onChange(left: string[]): void }) =>
  filters.map((filter) => (
    <button
      key={filter}
      type="button"
      className="small filter-chip"
      title={`Remove the filter ${filter}`}
      onClick={() => onChange(filters.filter((it) => it !== filter))}
    >
      <span className="mono clip">{filter}</span>
      <Icon name="close" />
    </button>
  ));
