/** Says so if what a view shows of the saved things could not be read again. */
export const Outdated = ({ error }: { error: Error | null }) =>
  error && (
    <p className="aside bad" role="alert">
      What is saved may have been changed since it was read: {error.message}
    </p>
  );
