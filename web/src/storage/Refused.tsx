import { ApiError, keyRefusal } from "../api/request";

/** Why a change failed. Few keys may make these, so it offers to take another. */
export const Refused = ({ error }: { error: Error | null }) =>
  error && (
    <p className="bad" role="alert">
      {error.message}{" "}
      {error instanceof ApiError && error.status === 403 && (
        <button type="button" onClick={() => keyRefusal.set(error.message)}>
          Enter a key
        </button>
      )}
    </p>
  );
