import "./records.css";

export function Severity({ of }: { of: string }) {
  return (
    <span className="severity" data-severity={of}>
      {of === "NONE" || of === "UNSET" ? "–" : of}
    </span>
  );
}
